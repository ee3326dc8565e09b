# A rollback on the dashboard restored a canary without naming it

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** After a rollback to the version before a promotion, the tagged boxes served a bad canary again.
The row showed only the stable model's accuracy.

**Cause.** The summary of a round dropped its variants.

**Fix.** The row names each canary, with its gate accuracy in the round that published it. The dialog reads
the version first, so it also names the canary of a typed version. The tag is not shown, since it may name a
box to a viewer.

**Cost.** One more request before the dialog.

**Test.** `tests/coordinator/monitoring/test_dashboard.py::test_row_and_rollback_dialog_name_the_canary`
