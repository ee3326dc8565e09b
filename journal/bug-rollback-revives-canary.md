# A rollback brought back a canary that had been withdrawn

**Found by.** An independent test of the operator's tools (a model), by reading.

**Symptom.** After `rollout abort` or `promote`, a rollback to a version that held a tag's canary gave that model to the tagged boxes again.

**Cause.** A rollback restored the version's whole table, and made an exception only for a staged rollout.

**Fix.** It keeps a canary only if that is still the current one. The promise check expects the same.

**Test.** `test_rollback_keeps_a_canary_with_a_tag_but_revives_none`.
