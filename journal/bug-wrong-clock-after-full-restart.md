# After every replica restarted, one wrong clock shortened the round

**Found by.** The fix of the same fault for a single restarted replica (a model).

**Symptom.** A replica whose clock was an hour ahead cut a round with 1,000 s left to 10 s, too little for a slow upload.

**Cause.** The deadline was saved as a Unix time, and the replicas adopt the earliest deadline of any of them.

**Fix.** A replica saves the remaining time with its machine's boot id and uptime, every 10 s. After a restart on
the same boot, the uptime gives the outage exactly. After a reboot, the round at first continued from the last save, and so ended up to a period late.
Now heartbeats carry each replica's estimate by its wall clock, and the earliest end that a majority supports holds. A single replica believes an outage of up to 30 minutes.

**Cost.** If a single replica's machine was down for longer, the next commit can come up to one period late. If its clock gains less than that in a reboot, one round is shorter. The file
`deadline` has format 2. One of format 1 is ignored, so an upgrade of all replicas at once gives the open round a whole period.

**Tests.** `test_wrong_clock_after_a_restart_of_every_replica_shortens_no_round`, `test_round_ends_on_time_after_a_reboot_of_every_machine`, `test_one_wrong_clock_does_not_move_the_end_after_a_reboot`.
