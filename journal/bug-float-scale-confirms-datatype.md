# Floats on another scale confirmed a model's datatype wrongly

**Found by** an independent test of the datatype check (a model).

**Symptom.** `fit` took a UINT8 model file that does not state its input for FP32, and a kept task was 46.5% right. The floats had 10 to 16 bits,
or were between 0 and 1 with a few values of 2.

**Cause.** The scale of the trial conversion followed from the maximum alone. Rounding or clipping then destroyed the images, which counted as evidence for FP32.

**Fix.** The 99th percentile selects further scales to try. It remains a heuristic. [Standardised inputs](bug-standardised-floats-confirm-datatype.md) have conversions of their own.

**Test.** `test_floats_on_another_scale_do_not_confirm_a_datatype`.
