# After a rollback, the bad model's late labels moved every box to a variant

**Found by** an independent test of the operator's tools (a model).

**How it showed.** With labels 10 s late, 3 of 3 boxes alarmed after the rollback of a model that was 6% right, and
founded a variant.

**Cause.** An older version's labels were ignored only once a newer one had a label, so labels that were late but in
order were judged against the good model's accuracy.

**Fix.** When a model that rounds did not produce moves the gate's accuracy by over 4 points, the task's scores are
reset and older versions' labels are ignored at once.

**Cost.** None measured.

**Tests.** `tests/learning/test_alarms.py::test_late_labels_of_a_bad_model_raise_no_alarm_after_its_rollback`.
