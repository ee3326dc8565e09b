# A module with `atan(x / 2)` lost ONNX Runtime and INT8

**Found by.** An independent test of the fixes to models (a model).

**Symptom.** A network standardised each image and bounded its features with `atan(x / 2)`. After the upgrade PyTorch served it
in float32, in 5 ms instead of 1.5, and probabilities changed by up to 0.036.

**Cause.** A regression of [the probe of flat rows](bug-atan2-after-a-downscale.md). Any arctangent of a quotient counted as `atan2`.
On a constant row the standardisation amplified rounding errors.

**Fix.** A constant divisor does not count. Each flat row has two levels, and its tolerance is 1e-3 of the largest feature.
At 32 to 224 px, the largest error on those rows was 4e-4 for a standardised module, and at least 0.09 for `atan2` of gradients.

**Cost.** An error from 1e-4 to 1e-3 on flat rows is accepted.

**Test.** `test_arctangent_counts_as_atan2_only_with_a_variable_divisor` and the next one.
