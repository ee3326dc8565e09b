# The alarm of a task that a rollback removed stopped training

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Boxes that train scales reported `nothing_new` for 450 labels each, and the next drift got no early
commit.

**Cause.** The alarm lasted ten minutes, since only labels lower it. Meanwhile every real task counted as clean, and
scales train only on drifted tasks.

**Fix.** A task that leaves the offered error rates has its scores reset, and its late labels are ignored.

**Cost.** None.

**Tests.** `tests/learning/test_alarms.py::test_a_rollback_that_removes_a_task_ends_its_alarm`.
