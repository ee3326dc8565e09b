# A round closed as soon as a quorum returned, while the boxes were retrying

**Found by.** An independent check of clients' requests against the promises (a model).

**Symptom.** The replicas were cut from each other until 10 s after a round's end. In 3 of 7 cuts the round closed
at once after the cut, with no update.

**Cause.** A replica may close a round once it is ready, but its return counted as a failure only once its metadata fault
had cleared too. The same wait was missing if a newly started replica restored the quorum, or if an outage or an election
ended after the grace's limit of 20 s.

**Fix.** Becoming ready counts as a failure, except at a start before the round's end. The closer checks for a failover
again just before it closes, and then repeats the grace.

**Cost.** Such a commit comes up to 8 s later, within the same [limit](bug-backlog-outlasts-grace.md).

**Tests.** `test_round_waits_for_retries_after_a_quorum_returns` and
`test_round_waits_for_retries_after_an_election_beyond_the_grace_limit`.
