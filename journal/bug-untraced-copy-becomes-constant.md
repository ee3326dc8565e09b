# `images.data` and `torch.tensor([tensor])` became constants of the exported graph

**Found by** an independent test of the fixes to the export (a model).

**How it showed.** A module brightened frames if `images.data.mean() < 0.1`. A box gave 75 of 100 dark frames another label than the module did.

**Cause.** Both calls return a tensor that the tracer does not connect to its source. The probe's frames all took the same value, so they agreed.

**Fix.** A module that makes either call, other than `.data` of a weight, is served by PyTorch. Properties such as `nbytes` now start the check of the control flow too.

**Cost.** Such a module is slower and has no INT8. `detach()` and `torch.stack` are exported.

**Test.** `test_module_whose_trace_makes_an_input_constant_is_not_exported`.
