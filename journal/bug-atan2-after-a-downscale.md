# `atan2` after a downscale was served differently from the module

**Found by.** An independent test of [the stricter probe](bug-atan2-amplifies-rounding-errors.md) (a model).

**Symptom.** A module took `atan2` of Sobel gradients after `avg_pool2d(x, 4)`. ONNX Runtime served it, and 1 of 300 labels differed from
the module's, with probabilities up to 0.021 apart (2 of 2 runs). With 0.3.0 no label differed, and probabilities did by up to 0.090.

**Cause.** In flat regions `atan2` turns rounding errors into angles. The probe's constant blocks are 8 px wide, so a 3x3 filter
after a downscale by 4 sees no flat region. The comparison on real rows counts only changed labels.

**Fix.** A graph that takes the arctangent of a quotient, also in a subgraph, is compared with the module on seven constant rows and
seven nearly constant ones. Those are flat at any scale. If one differs, PyTorch serves the version. In a comparison, two modules
that take `atan2` of learned features kept ONNX Runtime and INT8.

**Cost.** Fourteen more rows in each runtime for each version of such a graph. A module that fails is served in float32.

**Test.** `test_atan2_after_a_downscale_is_served_as_the_module_computes_it` in tests/learning/test_exported_operators.py.
