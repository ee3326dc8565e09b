# An assignment by a mask was exported to a graph that failed or answered wrongly

**Found by.** An independent test of clients and models (a model).

**Symptom.** With `images[mask] = row`, a batch failed if the mask selected two rows, although `fit` accepted the
module. Of 33 such statements, compared with PyTorch for every selection of up to four rows, 27 were exported with a
fault. Ten of those gave other features with no error, such as `images[mask] = 7`.

**Cause.** PyTorch's exporter does not broadcast the value, ignores `accumulate` with a mask, and aligns a scalar's mask
with the last axes. The probe's inputs select nothing, so they show none of that.

**Fix.** The export inspects each assignment's indices and shapes, and accepts only the forms that are right for every
selection. PyTorch serves any other module, and any TorchScript that assigns by a tensor.

**Cost.** Such a module is served several times slower, and not in INT8. `torch.where` and `masked_fill` are exported.

**Test.** tests/learning/test_masked_assignment.py.
