# A parameter with no dimensions crashed `fit`

**Found by** an independent test of the clients (a model).

**Symptom.** With `nn.Parameter(torch.tensor(1.0))`, `fit` ended in a `TypeError`, and so did every trainer under `fedavg-adam`.

**Cause.** NumPy's sum of such an array is a scalar, which `AdamW` then passed as `out`.

**Fix.** It converts the sum to an array.

**Test.** `test_adam_updates_a_scalar_like_a_vector_of_one_value`.
