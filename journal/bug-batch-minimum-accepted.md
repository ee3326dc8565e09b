# A backbone that subtracts its batch's minimum was accepted

**Found by** an independent test of the clients (a model).

**Symptom.** With `x - x.min()`, a camera got 0 of 64 answers wrong alone, and 27 beside one that sent black frames.

**Cause.** The probe's rows differed only in gain, so each had the minimum 0. Real rows were never compared in
batches with different contents.

**Fix.** `init`, `up` and `fit` pair two fixed rows with a row of zeros, with varied noise, and with the real rows
of a sample that have the extreme minimum, maximum and mean. The fixed row's features must not change.

**Cost.** At most 24 passes of two rows. Without data it took 0.5 s for ResNet-18 at 64 px (one run).

**Fleets of earlier releases.** Nodes must load every stored model, so they cannot refuse it. They pair a row near zero
with extreme ones, and compare a batch with a single row: once with the initial weights, and for each version of a
user's backbone. A model that fails is then run one row at a time, in the same runtime and precision, and loses the
speed of batching. The check takes 7 rows in 4 passes, or 15 in 8 for FP32.

**What remains.** Such a fleet still computes gradients in batches. A dependence that no probe triggers is not seen.

*Attempts.* Both passed the known issue's test, and were undone.

1. Every user's backbone ran one row at a time. `test_independent_rows_share_one_pass` failed: every correct module
   loses batching.
2. Only modules that PyTorch serves did so, which include those that branch on a tensor's values. The tests of batch
   dependence passed, but the same dependence written with `torch.where` was still answered wrongly. Correct modules
   that cannot be exported would also lose batching.

**Test.** `test_dependence_on_the_extreme_values_of_a_batch_is_refused` in tests/cli/test_reproducible_features.py, and
tests/learning/test_batch_dependence.py.
