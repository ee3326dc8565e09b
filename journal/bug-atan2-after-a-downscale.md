# `atan2` after a downscale is served differently from the module (open)

**Found by.** An independent test of [the stricter probe](bug-atan2-amplifies-rounding-errors.md) (a model).

**Symptom.** A module took `atan2` of Sobel gradients after `avg_pool2d(x, 4)`. ONNX Runtime served it, and 1 of 300 labels differed from
the module's, with probabilities up to 0.021 apart (2 of 2 runs). With 0.3.0 no label differed, and probabilities did by up to 0.090.

**Likely cause.** In flat regions `atan2` turns rounding errors into angles. The probe's constant blocks are 8 px wide, so a 3x3 filter
after a downscale by 4 sees no flat region. The comparison on real rows counts only changed labels.

**Not fixed.** No fix has been tried. PyTorch could serve every graph with `atan2`, or such a graph could be probed with a constant row.

**Test.** `test_atan2_after_a_downscale_is_served_as_the_module_computes_it` is expected to fail.
