# The served graph lost `|=` on a view, and an assignment to `.data`

**Found by** an independent test of the clients (a model).

**How it showed.** In one process, features of white or bright frames differed from the module's by up to 2.7.

**Cause.** The check for in-place writes knew neither operation.

**Fix.** It treats both as writes.

**Cost.** PyTorch serves such a module.

**Tests.** `tests/learning/test_silent_conversions.py::test_module_whose_write_the_tracer_loses_is_not_exported`.
