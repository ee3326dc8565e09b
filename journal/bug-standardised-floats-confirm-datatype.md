# Standardised floats confirmed the wrong datatype of a model file

**Found by.** It was a known issue with an expected failure; its first finder is not recorded.

**Symptom.** `fit` took a UINT8 model file that does not state its input for an FP32 one, if the dataset had standardised pixels. Its tasks with no labels then answered wrongly.

**Cause.** The check compares a labelled task's accuracy in both datatypes. Its conversion to UINT8 clipped every negative value, so FP32 seemed better even for a task that no scale changes.

**Fix.** Inputs with negative values are also stretched to 0 to 255, over all channels and in each one. FP32 must beat those conversions too.

**Cost.** One or two more passes over at most 400 rows for each task. A true FP32 file whose labelled task is as accurate on those pixels now needs `--force`, as any tie does.

**Test.** `test_standardised_floats_do_not_confirm_a_datatype`.
