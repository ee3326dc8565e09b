# A scalar tensor as a size moved a module to PyTorch

**Found by.** An independent test of the fixes of model export (a model).

**Symptom.** A module with a shape check and `x.reshape(-1, self.n, 8)` lost its graph, and INT8, in an upgrade from 0.3.0.

**Cause.** The check for value-dependent branches moved the scalar to the meta device, where it has no value.

**Fix.** If that call fails, scalars stay on the CPU.

**Test.** `test_a_module_that_a_trace_represents_is_served_by_its_graph`.
