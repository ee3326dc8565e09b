# A rollback always failed if replicating the old base outlasted a round

**Found by.** An independent test of [the same fix for other commands](bug-command-transfer-outlasts-round.md) (a model).

**Symptom.** With a base of 5.2 MB, links of 1 MB/s and rounds of 4 s, the command failed after 85 s.

**Cause.** Every attempt replicated the old version's files again, and a round was decided meanwhile.

**Fix.** A command replicates each of them once. The catalog retains them.

**Test.** `test_rollback_takes_effect_although_each_transfer_outlasts_a_round`.
