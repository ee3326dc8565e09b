# `logsigmoid` in float64 lost ONNX Runtime and INT8

**Found by.** An independent test of the fixes to models (a model).

**Symptom.** After the upgrade PyTorch served such a module in float32, and 4 of 200 labels changed.

**Cause.** A regression of [the rewrite of logarithms](bug-wrongly-exported-operators.md): ONNX Runtime has no float64 `Softplus`.

**Fix.** The replacement computes `Softplus` in float32, and converts the result to the operand's datatype.

**Cost.** That value has the relative precision of float32.

**Test.** The float64 cases of `test_logarithm_of_a_sigmoid_is_right_outside_the_probed_range`.
