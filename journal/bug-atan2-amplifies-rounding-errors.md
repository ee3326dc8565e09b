# An upgrade changed the answers of a module with `atan2`

**Found by** an independent test of the fixes to models (a model).

**Symptom.** `atan2` of Sobel gradients moved from PyTorch to ONNX Runtime, and 2 of 300 answers changed.

**Cause.** A regression: the corrected `atan2` passed the probe. In flat regions it turns rounding errors into angles,
and the probe tolerates a difference as large as the module's own response to rounding, here 6% of the largest feature.

**Fix.** A graph with `atan2` gets no such tolerance on the probe of constant blocks, so PyTorch serves this module.

**Cost.** A module with `atan2` that passed only by that tolerance moves to PyTorch, in float32.

**Test.** `test_atan2_of_rounding_errors_is_served_as_the_module_computes_it`.
