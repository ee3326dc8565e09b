# A module that indexes with a plain mask lost its graph

**Found by** an independent test of the fixes to serving (a model).

**Symptom.** An INT8 fleet whose module has a shape check and `x[:, self.mask]` was served by PyTorch in float32 after
an upgrade.

**Cause.** A regression: the check of control flow moved all nested operands to the meta device, also those whose
values the call needs.

**Fix.** If that call fails, it is repeated with the nested operands on the CPU.

**Test.** `test_a_module_that_a_trace_represents_is_served_by_its_graph[ConstantIndices]`.
