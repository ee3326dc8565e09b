# Class directories overwrote a model's only task

**Found by.** Independent test of models and publishing (a model).

**Symptom.** `fit --refit-heads --dataset wheelchair` refitted the head of `door`, and `--task` failed.

**Cause.** The reader joined the names of `--task` with the model's tasks, and used the list only if it had one name.

**Fix.** `--task` comes first, then the directory's name. `--validation` takes the task of `--dataset`. We considered
giving a directory named `train` the model's only task, but `wheelchair/train` would then repeat the bug, so it needs
`--task`.

**Cost.** Commands that relied on the model's only task must pass `--task`.

**Test.** `test_class_directories_are_the_task_that_the_user_named` and the next two in
tests/learning/test_ambiguous_datasets.py.
