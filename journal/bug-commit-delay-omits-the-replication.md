# The commit delay omitted the replication and the swap

**Found by.** A comparison of the documents (a model)

**Symptom.** `last_round_commit_delay_seconds` and the dashboard showed up to 1.2 s less than a commit took.

**Cause.** Both copied the manifest's `commit_delay_s`.

**Fix.** A manifest is complete before it is replicated, so it cannot hold that time, and its field is documented as
ending there. Each replica now measures from its own deadline until it sees the next head. One that was not ready for
all of that time uses the manifest's value, since it heard late.

**Test.** `tests/coordinator/monitoring/test_commit_delay.py`.
