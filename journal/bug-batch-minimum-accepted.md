# A backbone that subtracts its batch's minimum was accepted

**Found by** an independent test of the clients (a model).

**Symptom.** With `x - x.min()`, a camera got 0 of 64 answers wrong alone, and 27 beside one that sent black frames.

**Cause.** The probe's rows differed only in gain, so each had the minimum 0. Real rows were never compared in
batches with different contents.

**Fix.** `init`, `up` and `fit` pair two fixed rows with a row of zeros, with varied noise, and with the real rows
of a sample that have the extreme minimum, maximum and mean. The fixed row's features must not change.

**Cost.** At most 24 passes of two rows. Without data it took 0.5 s for ResNet-18 at 64 px (one run).

**What remains.** Nodes keep the narrower check, so that every stored model loads. A fleet that an earlier release
created with such a module serves as before, until the module is corrected.

**Test.** `test_dependence_on_the_extreme_values_of_a_batch_is_refused` in tests/cli/test_reproducible_features.py.
