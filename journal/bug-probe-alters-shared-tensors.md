# The probe altered the user's normalisation constants

**Found by.** Independent test of models and publishing (a model).

**Symptom.** A wrapper registered a global tensor as a buffer. Version 1 had other values for it, and 17 of 300 answers
differed from the user's own module.

**Cause.** The probe loaded perturbed weights into the factory's module, assuming that a new module shares nothing.

**Fix.** The probe restores the values. Initial weights are copies. Where modules come from the factory and not from a
template, two of them are compared once, and each gets its own copy of the tensors that they share.

**Cost.** One more call of the factory, for a module with no template.

**Test.** `test_a_tensor_that_modules_share_keeps_its_values` in tests/learning/test_module_isolation.py.
