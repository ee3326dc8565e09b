# A low budget gave a clean camera the night's variant

**Found by** an independent test of clients and connectors (a model).

**Symptom.** A lit camera beside a dark one was 36% right, against 100%.

**Cause.** The stable model was an optional download, even when a camera needed it and its digest was on the disk.

**Fix.** Such a download has the priority of a version, and one that costs no bytes never waits.

**Test.** `test_new_camera_gets_the_stable_model_on_a_low_budget`.

**Cost.** Those bytes count in the budget.
