# The count of trained values included unnamed ones

**Found by.** A review of release 0.3.0 (a model).

**Symptom.** "Boxes train scales, shifts and heads" gave a count that included the low-rank coefficients.

**Cause.** The message predated them.

**Fix.** It names them where the model has them.

**Cost.** None.

**Test.** `test_only_a_large_model_with_gate_data_trains_scales` in tests/learning/test_scales.py.
