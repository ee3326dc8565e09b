# Activation checkpointing crashed the trainer of scales

**Found by.** Independent test of models and publishing (a model).

**Symptom.** Every step raised `CheckpointError`, so the fleet never learned.

**Cause.** The layers are intercepted only in the forward pass, so the recomputation ran them without scales.

**Fix.** The pass saves its activations through its own hooks, which override the checkpoint's, so nothing is
recomputed. The first pass also tries a backward pass before it relies on bfloat16 and channels-last. `init`, `up` and
`fit` try one too, and need `--force` if it fails, as reentrant checkpointing does.

**Cost.** Checkpointing saves no memory on a box that trains scales.

**Test.** The last two tests of tests/learning/test_module_isolation.py.
