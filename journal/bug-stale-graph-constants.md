# A version was served with a tensor of an earlier one

**Found by.** An independent test of suspected faults (a model).

**Symptom.** A module added `night_bias.data` to dark frames. After a publish, its probabilities differed by 0.47 from
those after a restart.

**Cause.** The trace keeps such a tensor as a constant, and the one probe row was not dark.

**Fix.** A recorded forward pass finds every tensor that a trace cannot follow, whatever its effect on the probe. If one
differs from the traced version's, PyTorch serves the version. The template is checked in the same way. Tracing each
version again would hold the GIL beside the serving thread, and checking only the tensors that are not inputs of the
graph misses one that is read in both ways.

**Cost.** Three more passes over two rows at a start, and two at each version for a module with such tensors.

**Test.** `test_a_tensor_that_the_probe_does_not_reach_has_its_versions_value` in
tests/learning/test_module_isolation.py.
