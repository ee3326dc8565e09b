# A backbone that depends on the row's index was accepted

**Found by.** An independent test of clients and models (a model).

**Symptom.** With a sequence-first positional encoding on batch-first tokens, 532 of 600 answers changed with other
clients' load.

**Cause.** The check kept each row at its index, in a batch of the same size.

**Fix.** `init`, `up` and `fit` also compare a reordered, larger batch. Nodes do not, since a fleet that has such a
model must still start after an upgrade.

**Cost.** One more pass.

**Test.** tests/cli/test_reproducible_features.py.
