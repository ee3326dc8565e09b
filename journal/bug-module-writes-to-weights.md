# A module that wrote to a weight crashed the boxes

**Found by.** Independent test of models and publishing (a model).

**Symptom.** A pruning mask applied in place passed `fit`, and every server then died of SIGSEGV.

**Cause.** A module's tensors were views of the weights, which on a box are a read-only mapping. On a replica the same
write altered a stored model's bytes in memory.

**Fix.** Each module gets copies. Detecting such modules was not chosen, since a write can depend on the values, and a
private mapping would not protect the replica.

**Cost.** One copy of the weights for each training step and each check. With the other changes of the runtime,
ResNet-18's peak memory rose from 558-573 to 589-595 MB, and creating the model from 0.8-1.1 to 1.4-1.6 s. A step of 16
rows took 394-542 ms against 512-557, which is noise (three alternating runs on one shared core).

**Test.** `test_a_module_that_writes_to_a_tensor_leaves_the_weights_unchanged` in
tests/learning/test_module_isolation.py.
