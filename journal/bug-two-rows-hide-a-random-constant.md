# Two sparse rows hid a constant that differed in each process

**Found by** CI, where `test_features_that_boxes_would_not_reproduce_are_refused` failed once.

**Symptom.** `fit` accepted a backbone that permutes its inputs differently in each process. Boxes would answer at chance.

**Cause.** The [check in a new process](bug-constant-differs-by-process.md) compared two rows. The test's rows each have one nonzero value
of 16, so two permutations agree on both once in 240 runs. Two black frames would hide any permutation.

**Fix.** It compares up to 64 rows of the dataset. That test is unchanged, and now misses only if the permutations are equal.
A constant that affects none of those rows still passes.

**Cost.** `init`, `up` and `fit` compute up to 126 more rows' features.

**Test.** `test_constant_that_affects_one_row_of_the_dataset_is_refused` in tests/cli/test_reproducible_features.py.
