# An upgrade permuted classes that were NumPy scalars

**Found by** an independent test of models and datasets (a model).

**Symptom.** For a model with the class names `np.int64(0)` to `np.int64(11)`, its own CSV file was read with permuted classes.

**Cause.** a73a9c2 unwrapped the scalars to indices before the model's names were looked up.

**Fix.** If a model has such names, scalars stay names, except in a column of masks.

**Cost.** For a new model, `[np.int64(77)]` is an error, as `[77]` is.

**Test.** `tests/learning/test_mask_columns.py`.
