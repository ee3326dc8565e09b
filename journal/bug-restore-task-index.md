# After a restore, labels of one task trained another

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A task that was published after the restore took the index of one that was published after the
backup, and learned its stored labels.

**Cause.** Only the catalog's `known_tasks` reserves an index, and the restore took it from the backup. Boxes
store labels by index.

**Fix.** `publish` writes the known tasks to `operator/known-tasks.json`, and the restore merges them into the
catalog. A `publish` from another directory, or by 0.3.0, is still unknown to the restore. So each box also records,
before it stores a model, the version in which an index changed its name. Every label already has the version that
answered its frame, so the trainer omits those from before the change, late ones included, and no format changed.

**Cost.** One small file on each box. A box that loses that file has only the first protection, and [a class without a name](bug-unnamed-class-after-restore.md) needs a third.
 A late label of a new class is omitted too if its frame was answered before the change.

**Test.** `tests/coordinator/test_restored_state.py`: `test_index_of_a_later_task_stays_reserved`.
`tests/box/agent/test_reused_indices.py` covers the box.
