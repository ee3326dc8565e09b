# After a restore, labels of one task trained another

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A task that was published after the restore took the index of one that was published after the
backup, and learned its stored labels.

**Cause.** Only the catalog's `known_tasks` reserves an index, and the restore took it from the backup. Boxes
store labels by index.

**Fix.** `publish` writes the known tasks to `operator/known-tasks.json`, and the restore merges them into the
catalog. A `publish` from another directory, or by 0.3.0, is still unknown to the restore. Covering that needs
names in the box's label log, stored frames and answers, which was not attempted.

**Cost.** One read after each `publish`.

**Test.** `tests/coordinator/test_restored_state.py`: `test_index_of_a_later_task_stays_reserved`.
`tests/known_issues/test_unrecorded_publish.py` shows what remains.
