# `publish` removed tasks and classes, and reported a gain

**Found by.** Independent test of models and publishing (a model).

**Symptom.** After a task and a class had been appended, a file with version 1's tasks was accepted. The task then got
404, and the other fell from 99% to 70%.

**Cause.** The file was compared with version 1's tasks, on a gate that had dropped the rows of the classes that the
file lacked.

**Fix.** `assess_replacement` compares the file with the stable model, on the rows that either knows. Each loss needs
`--force`, in `promote` too.

**Cost.** `publish` prepares both models even if there is no gate data, and reads that data twice if a class or task is
removed.

**Test.** The first two tests of tests/coordinator/api/test_model_replacement.py.
