# A branch on `len(tensor)` was missing from the served graph

**Found by.** An independent test of clients and models (a model).

**Symptom.** A module that brightened dark rows under `if len(rows)` was 73% right on a box and 100% in PyTorch. A loop
over slices of 8 rows was traced with one iteration.

**Cause.** The check for data-dependent control flow ran only after one kind of tracer warning.

**Fix.** It also runs after the warnings for `len` and iteration, and compares the calls of the smallest and the largest
batch on the meta device. Unregistered constants move to that device, so they no longer count as data dependence.

**Cost.** Such modules are served by PyTorch, in float32.

**Test.** `test_control_flow_that_depends_on_a_length_is_served_as_written` in tests/learning/test_module_isolation.py.
