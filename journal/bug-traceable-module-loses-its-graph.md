# Two checks of a trace took the graph, and INT8, from modules that it represents

**Found by** an independent test of the fixes of the PyTorch adapter (a model).

**Symptom.** After an upgrade from 0.3.0, an INT8 fleet was served by PyTorch in float32. Its module had
`q, k, v = packed` and concatenated a plain tensor, or called `view_as(x)` after an in-place activation of a view of `x`.

**Cause.** The pass without values left a plain tensor on the CPU if it was inside a list or a keyword argument, and its
error was taken for a branch on values. The search for writes through a view took `view_as` for a read.

**Fix.** Every operand moves to the meta device. The searches for constants and for writes share one definition of a read.

**Cost.** None.

**Test.** `tests/learning/test_module_isolation.py::test_a_module_that_a_trace_represents_is_served_by_its_graph`
