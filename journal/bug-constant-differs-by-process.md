# A random constant differed in each process

**Found by.** An independent test of clients and models (a model).

**Symptom.** A permutation from NumPy's generator passed `init`, and every box then answered at chance.

**Cause.** It was not in the model file, and every probe ran in one process.

**Fix.** `init`, `up` and `fit` compute the features again in a new process. Calling the factory twice would miss a
constant that is drawn at import.

**Cost.** Those commands start one more interpreter, which takes seconds with PyTorch.

**Test.** tests/cli/test_reproducible_features.py.
