# A valid FP32 model could never commit

**Found by.** Independent test of models and publishing (a model).

**Symptom.** A backbone that applies `exp` had every round skipped, and its own export was refused as not finite.

**Cause.** The gate probed every datatype with values up to 255.

**Fix.** Float inputs are probed with rows of the gate's data, or else with the probe that `init` uses.

**Cost.** None.

**Test.** `test_finiteness_is_checked_on_float_inputs_of_the_usual_range` in tests/learning/test_gate.py.
