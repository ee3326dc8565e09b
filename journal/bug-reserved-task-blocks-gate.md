# No round closed after a restore that reserved a later task

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** The backup's gate data named the classes of a future task, which was later published with numbered ones.
After the restore every close failed until a new `gate-data`.

**Cause.** The data is read for every known task. The restore adds later ones, against which it was never checked.

**Fix.** If that read fails, the data is read for the gated model's own tasks. Publishing a model with the
conflicting task is still refused, with the cause.

**Cost.** None.

**Test.** `test_later_task_that_conflicts_with_the_backups_gate_data_stops_no_round`.
