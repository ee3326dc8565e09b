# A round closed before its limit while the replicas were still copying timely updates

**Found by.** An independent test of the coordinators (a model).

**Symptom.** With 75 updates of 2 MB, 20 Mbit/s between replicas and a killed closer, the round closed 22 s after its
end instead of 30 s, and refused 23 or 24 updates.

**Cause.** Past the grace's limit, only a new receipt counted as progress. Copies that share a slow link all finish
late, and a replica's death starts its copies again.

**Fix.** A backlog also makes progress while a replica receives a peer's update, and the round stays open while boxes
fail over. The [limit](bug-backlog-outlasts-grace.md) is unchanged.

**Cost.** Such a commit can come at that limit. A replica of 0.3.0 does not report what it receives.

**Tests.** `test_backlog_that_moves_bytes_between_replicas_is_not_stuck` and
`test_round_waits_for_the_boxes_of_a_replica_that_dies_during_its_backlog`.
