# With a damaged task history, labels could train another task

**Found by.** An independent reading of the code and the journal (a model).

**Symptom.** After a restore had reused a task's index, an unreadable `tasks.json` unmasked that index's earlier labels.

**Cause.** The file had one copy, and an empty history was the fallback.

**Fix.** It has a second copy. Masking every label while the history is unknown was rejected, since that would drop labels on
boxes that never saw a restore.

**Cost.** One more small file, written when the tasks change. A class without a name is still known only by its index.

**Test.** `test_labels_train_only_the_task_and_class_that_they_named`
