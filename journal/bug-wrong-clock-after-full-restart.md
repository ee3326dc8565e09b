# After every replica restarted, one wrong clock shortened the round

**Found by.** The fix of the same fault for a single restarted replica (a model).

**Symptom.** A replica whose clock was an hour ahead cut a round with 1,000 s left to 10 s, too little for a slow upload.

**Cause.** The deadline was saved as a Unix time, and the replicas adopt the earliest deadline of any of them.

**Fix.** A replica saves the remaining time with its machine's boot id and uptime, every 10 s. After a restart on
the same boot, the uptime gives the outage exactly. After a reboot, the round continues from the last save.

**Cost.** After a reboot of every machine, the next commit can come up to one period later than before. The file
`deadline` has format 2. One of format 1 is ignored, so an upgrade of all replicas at once gives the open round a whole period.

**Test.** `test_wrong_clock_after_a_restart_of_every_replica_shortens_no_round`.
