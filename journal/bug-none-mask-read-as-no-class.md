# `[None, None, None]` among masks was read as no class

**Found by** an independent test of models and datasets (a model).

**Symptom.** Unlabelled images were trained as negatives.

**Cause.** `none` and empty values were removed before the cell was recognized as a mask.

**Fix.** In a column of masks, a list with `None` or a gap is an error.

**Cost.** Such cells must be rewritten as `NA` or zeros.

**Test.** `tests/learning/test_mask_columns.py`.
