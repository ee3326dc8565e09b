# A close overtook a rollback whose client was failing over

**Found by.** An independent test of [the first fix](bug-command-fence-starts-a-close.md) (a model).

**Symptom.** The command's replica lost power or was paused between its fence and its swap. In 3 of 6 trials the open
round was committed 16 s later, which pruned the rollback's target. Separately, each `resume` restarted the wait.

**Cause.** The closer's wait and the client's lease both lasted 15 s, and the closer waited once for each head,
whatever the age of the last fence.

**Fix.** Heartbeats carry the age of the last command fence, and no close starts until it is 25 s old: the lease, and
10 s for the retry to reach a replica. They also say whether a replica is receiving or running such a command. The close
then waits on, until the fence is 10 minutes old, unless that replica has a disk fault. After a power cut of the first
command's replica, a `publish` whose body took 35 s now skipped the round in 2 of 2 trials, and in 0 of 2 without that field.

**Cost.** A command that stops after its fence leaves the round without uploads for 25 s, and for as long as a later command
runs, or a large `gate-data`. Health reports that round as undecided 30 s after its end. A retry that reaches no replica in
those 25 s looks like a command that has stopped, and follows the commit. Release 0.3.0 ignores the field, and sends none.

**Test.** `test_fence_of_a_retry_restarts_the_timeout`, `test_resume_does_not_restart_the_timeout`,
`test_slow_retry_of_a_rollback_skips_the_open_round`, `test_round_stays_undecided_while_the_body_of_a_retry_arrives`,
`test_fenced_round_waits_for_a_running_command`, and `test_round_that_a_command_fenced_closes_after_a_timeout`, which expected
the faulty 15 to 16 s and now expects 25 to 26 s.
