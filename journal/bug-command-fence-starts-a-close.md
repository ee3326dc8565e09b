# A rollback through a distant follower committed the round that it should skip

**Found by.** An independent test that checked its record of requests against the promises (a model).

**Symptom.** With 45 ms between the command's replica and the leader, 4 of 5 rollbacks committed the open round with
its updates, closed several empty rounds, and succeeded after 11 to 15 s. If the target was the oldest retained version,
that commit pruned it. `publish` and `promote` share the code.

**Cause.** The command fences the round before its swap. The leader took every fence for an interrupted close and
closed at once, with fewer round trips than the command still needed.

**Fix.** A command's fence says that it is one, and heartbeats carry that with the fence. Every replica then waits
15 s, once for each head, before it starts to close that round. The same script now skips the round in 5 of 5, in 2.1
to 2.5 s, and in 5 of 5 with the oldest target. A close that was due and began before the fence can still win: the command
then follows that commit, as if it had been issued later.

**Cost.** A command that stops between its fence and its swap leaves the round without uploads for 15 s. A closer that
runs 0.3.0 ignores both new fields, so it races as before until it is upgraded. Nothing new is stored.

**Test.** `tests/coordinator/test_command_fence.py` and `test_round_that_a_command_fenced_closes_after_a_timeout`.
