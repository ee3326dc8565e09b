# A branch on `torch.equal` was served as one of its sides

**Found by** an independent test of the clients (a model).

**How it showed.** 51 of 192 answers differed from the exported model's, with no fault.

**Cause.** The export checked control flow only after a warning of the tracer, and `torch.equal` and `torch.allclose`
return a Python value with no warning.

**Fix.** The export also watches the calls that turn a tensor into a Python value.

**Cost.** PyTorch serves such a module.

**Tests.** `tests/learning/test_silent_conversions.py`.
