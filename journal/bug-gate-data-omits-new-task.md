# `gate-data` omitted the labels of a task that the next model adds

**Found by** an independent trial of a first deployment (a model).

**Symptom.** The command listed every task but the one that it was run for, so those labels seemed to be discarded.

**Cause.** The replicas count only the tasks that a version has had.

**Fix.** The command adds the counts of the file's other tasks.

**Cost.** None.

**Test.** `test_gate_data_lists_the_labels_of_a_task_that_the_next_model_adds`.
