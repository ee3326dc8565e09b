# The alarms of a bad model that passed the gate outlasted its rollback

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A published model swapped two classes that the gate's data lacked. After its rollback the boxes founded a variant, which gave 3,240 of
4,241 answers. With the fix it gave none, in two runs.

**Cause.** Scores were [reset](bug-rollback-raises-false-drift.md) only if the gate's accuracy changed.

**Fix.** A box also resets them, and ignores older versions' labels, when the stable model returns to one that it has had.
It does not recognize a model from before its agent started.

**Cost.** After a rollback, a real drift must raise its alarm again.

**Test.** `test_rollback_ends_an_alarm_that_the_gate_could_not_measure`.
`test_rollback_ends_the_alarm_of_a_box_that_booted_on_the_bad_model` is expected to fail.

**Still open.** A corrective `publish` ends no alarm either (`test_corrective_publish_ends_the_alarm_of_a_bad_model`). In another independent
test (a model), a variant then gave 3,002 of 3,693 answers, and 3,107 of 3,839 after a restart and a rollback. No fix was tried for those.
