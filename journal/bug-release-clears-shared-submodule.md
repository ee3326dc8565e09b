# Releasing a module emptied a shared activation

**Found by.** Independent test of models and publishing (a model).

**Symptom.** `fit` crashed for a module with a class-level activation that could not be deep-copied.

**Cause.** `release_module` cleared every submodule of the factory's own module.

**Fix.** It skips the submodules that two results of the factory share. If one of those has tensors, two versions could
not be loaded at once, so the model is refused.

**Cost.** None.

**Test.** `test_a_submodule_that_modules_share_is_not_released` in tests/learning/test_module_isolation.py.
