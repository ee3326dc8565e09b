# Masks with `None` were read as class indices

**Found by** an independent test of the dataset readers (a model).

**Symptom.** With cells such as `[1, None, None]` and `[None, 1, None]`, every positive frame became class 1, and 100 of 100 answers were wrong.

**Cause.** Empty values were dropped before the column's kind was decided, and checked only in a column of masks.

**Fix.** They are refused in any column whose other values are all 0, 1, `true` or `false`.

That includes gaps in brackets (`[1, , ]`), which the first fix missed, as another independent test (a model) found.

**Still open.** `yes;;` and `;yes;` become the one class `yes` (`test_masks_of_yes_and_gaps_are_read_by_position_or_refused`). No fix was tried.

**Cost.** A leading separator is an empty value too, so `|1|0|0|`, which 0.3.0 read as a mask, is refused.

**Test.** `test_masks_with_empty_values_are_not_read_as_indices`.
