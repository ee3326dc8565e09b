# A rollback through a replica of 0.3.0 committed the round that it should skip

**Found by.** An independent test of [the first fix](bug-command-fence-starts-a-close.md) (a model).

**Symptom.** With an upgraded leader, 4 of 5 rollbacks through a distant follower of 0.3.0 committed the open round.

**Cause.** That release's fence does not say whether a command sent it, and the leader took it for an interrupted close.

**Fix.** A fence without that field counts as a command's.

**Cost.** If a replica of 0.3.0 stops during a close, an upgraded one takes over only 25 s after the fence. A closer
that runs 0.3.0 still races: `freeze` first.

**A failed attempt.** The command froze the head before its fence, and its swap resumed it. The test with the old closer passed.
But a command that stopped after its fence left the fleet frozen, and `test_round_of_a_cancelled_rollback_is_committed` timed out
with no round decided. That is worse than one unwanted commit, so the change was dropped. A freeze that expires was not tried.

**Test.** `test_fence_of_release_0_3_0_starts_no_close`.
`test_rollback_skips_the_open_round_with_a_closer_of_0_3_0` imitates that closer's timer, and is expected to fail.
