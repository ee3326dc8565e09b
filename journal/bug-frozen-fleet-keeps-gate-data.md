# A frozen fleet kept every dataset that `gate-data` had replaced

**Found by.** It was a known issue with an expected failure; its first finder is not recorded.

**Symptom.** Each `gate-data` on a frozen fleet left one more dataset on every replica's disk, until a round was decided.

**Cause.** A blob of the open round may belong to a command that has not committed yet, so only the decision of that round pruned it.

**Fix.** The round in a dataset's key now exceeds that of the dataset that it replaces. So a key below the committed one can never be committed, and a replica removes it at once.
Removing the replaced key without that rule would lose data: a command that sends the same bytes again has the same key, and a lagging replica would acknowledge it and then prune it.

**Cost.** A replica of an older release does not follow the rule. If it runs a `gate-data` while a newer replica has yet to see the previous one, that replica may prune its copy,
and fetches it again after the commit.

**Test.** tests/coordinator/api/test_gate_data_pruning.py.
