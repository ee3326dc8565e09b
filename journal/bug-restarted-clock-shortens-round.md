# One restarted replica's wrong clock ended the round early

**Found by:** independent check of the clients' record (a model).

**How it showed:** A follower that restarted with its clock 120 s ahead made the round close 67 s
early, with no updates.

**Cause:** It applied its saved wall-clock deadline although its peers had given it the live one,
and every replica adopts the earliest deadline.

**Fix:** The saved deadline applies only if the deadline that the replica has learned began after
its own start, so that no peer has kept it. After a restart of every replica a wrong clock can still
shorten one round, down to a report interval.

**Cost:** None.

**Test:**
`tests/coordinator/test_deadline.py::test_a_restarted_replicas_clock_does_not_shorten_a_running_round`.
