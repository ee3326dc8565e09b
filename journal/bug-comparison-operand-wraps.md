# A comparison whose operand wraps is exported wrongly, unless that is an int64 constant (open)

**Found by** an independent test of [the fix for wrapped constants](bug-wrongly-exported-operators.md) (a model).

**Symptom.** A constructed module compared a `uint8` count with `torch.tensor(304, dtype=torch.int32)`, or with `images.shape[1] * 19`. On frames whose count was 48,
which no probe or dataset row had, 75 of 100 answers were wrong, in two of two runs each. With `== 304`, PyTorch served it, and none was wrong.

**Cause.** PyTorch wraps the operand to the tensor's datatype, and the exporter does not. `_translate_comparison` checks only an `int64` constant.

**Not fixed.** No fix has been tried.

**Test.** `test_comparison_with_any_operand_that_wraps_is_right` is expected to fail.
