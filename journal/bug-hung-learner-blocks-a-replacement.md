# A learner whose disk hung blocked the replacement of another replica

**Found by.** An independent test of the fixes to the replicas' restart (a model).

**Symptom.** Of five replicas, one's disk hung during its replacement. A second empty replica reported
`waiting for coordinator-3 to rejoin first` for all of the 90 s observed. The other three kept committing.

**Cause.** etcd permits one learner. A replica removed another's learner only if that replica was silent.

**Fix.** It also removes a learner for which it has waited 60 s. A lost status reply already had the same effect, so safety
does not depend on the timeout. Each expiry doubles it, so that two slow learners cannot remove each other forever.

**Cost.** A learner that is only slow starts again if another replica waits that long for it.

**Test.** `test_stalled_learner_is_removed_after_a_timeout_that_doubles`.
