# The dashboard showed the cameras of a stopped box as `ok`

**Found by** an independent test of the dashboard (a model).

**Symptom.** A stopped box kept "3 ok".

**Cause.** The table showed the last report's cameras, whatever its age.

**Fix.** It shows no cameras for a silent box.

**Cost.** None. `boxes --json` still has the last reported states, beside the state `silent`.

**Test.** `test_only_a_box_that_reports_has_cameras_that_are_ok`.
