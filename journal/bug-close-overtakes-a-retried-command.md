# A close overtook a rollback whose client was failing over

**Found by.** An independent test of [the first fix](bug-command-fence-starts-a-close.md) (a model).

**Symptom.** The command's replica lost power or was paused between its fence and its swap. In 3 of 6 trials the open
round was committed 16 s later, which pruned the rollback's target. Separately, each `resume` restarted the wait.

**Cause.** The closer's wait and the client's lease both lasted 15 s, and the closer waited once for each head,
whatever the age of the last fence.

**Fix.** Heartbeats carry the age of the last command fence, and no close starts until it is 25 s old: the lease, and
10 s for the retry to reach its own fence.

**Cost.** A command that stops after its fence leaves the round without uploads for 25 s. A retry that needs more than
those 10 s, as for a large `publish`, follows the commit like a command that was issued later.

**Test.** `test_fence_of_a_retry_restarts_the_timeout`, `test_resume_does_not_restart_the_timeout`, and
`test_round_that_a_command_fenced_closes_after_a_timeout`, which expected the faulty 15 to 16 s and now expects 25 to 26 s.
`test_slow_retry_of_a_rollback_skips_the_open_round` shows what remains, and is expected to fail.
