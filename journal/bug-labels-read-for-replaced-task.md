# Labels were read with the classes of a task that a restore had removed

**Found by.** Reading the code for [reused indices](bug-restore-task-index.md) (a model).

**Symptom.** If a new task with fewer classes took an index, a running box refused its labels, or read their class
names by the old task's order. If a task moved to a lower index, its name still meant the old one.

**Cause.** For labels after a rollback, the server keeps the task with the most classes at each index.

**Fix.** It does so only if one task extends the other, and forgets a higher index that has a served task's name.

A task with the same name and only numbered classes is the same task. Its label is the number itself, so a model that
gives a number another meaning has the same bytes as one that was only trained further, with or without a restore.

**Cost.** None.

**Test.** `tests/box/serving/test_label_tasks.py`.
