# A publish or a rollback made valid multi-label masks invalid

**Found by.** Independent test of the clients (a model).

**Symptom.** After a rollback removed a class, an answer's own booleans got 400, and the ambiguous `[0, 1]` was
accepted. After a reboot, labels of later tasks got 400 until the model had loaded.

**Cause.** Every label was read with the most classes that its task had had.

**Fix.** Classes are only appended, so a mask may have any length from the task's fewest classes to its most, and a
list of 0 and 1 of any such length is refused. Using the answering version's length was rejected: stored frames do not
record it, and `[0, 1]` would be refused only now and then. Before the box serves, what version 1 does not allow gets
503.

**Cost.** `[0, 1]` stays refused for a task that once had two classes.

**Test.** `test_mask_may_have_any_length_that_its_task_has_had` in tests/box/serving/test_labels.py.
