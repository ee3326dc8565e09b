# Subnormal FP32 inputs made requests late

**Found by.** An independent test of the box's clients (a model).

**Symptom.** Eight rows of 1e-40 were admitted and got 504 after up to 270 ms, and another client's replies
were late too.

**Cause.** Arithmetic on subnormal numbers is many times slower on Intel CPUs than the calibration with zeros
predicts.

**Fix.** Decoding replaces magnitudes below 1e-30 with zero, which also keeps their products with weights
normal. It covers every runtime, and the examples that reach the trainer.

**Cost.** A few more passes over each FP32 input. UINT8 is not affected.

**Test.** `tests/box/serving/test_tiny_inputs.py`.
