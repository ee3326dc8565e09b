# Three more statements were exported to a graph that answers differently

**Found by.** An independent test of the fixes to the box (a model).

**Symptom.** With a branch on `torch.is_nonzero`, or on the rank of `mask.nonzero().squeeze()`, 75 of 100 dark frames
got another label than the module's. A write to a slice through `out=` changed the probabilities.

**Cause.** The export did not count the first two as conversions of a tensor, nor the third as a write.

**Fix.** It does. A `squeeze` with no axis starts the check of the control flow, which a fixed shape passes.

**Cost.** Such modules are served by PyTorch, and so is one that has both such a `squeeze` and a shape that depends on
values.

**Test.** The last three in tests/learning/test_silent_conversions.py.
