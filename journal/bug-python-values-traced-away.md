# A branch on `torch.numel` or on the length of `unbind` was exported

**Found by** an independent test of the fixes to the export (a model).

**How it showed.** A module brightened a batch if `torch.numel(is_dark.nonzero()) > 0`. A box gave 75 of 100 dark frames another label than the module did.

**Cause.** The export checked the control flow only after a call from a list of conversions, and three tests in turn found calls that the list lacked.

**Fix.** The list is inverted. Any call that returns something other than a tensor starts the check, except queries of fixed properties.

**Cost.** A module that calls such a function, like `max` over an axis, and also selects by a mask, is served by PyTorch.

**Test.** `test_module_that_branches_on_any_python_value_from_a_tensor_is_not_exported`.
