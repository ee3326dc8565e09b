# A command with a large body expired on a slow uplink

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** Over 1 Mbit/s with a queue of 3.5 s, `gate-data` failed with `the command expired`. The command of
0.3.0 succeeded.

**Cause.** Each renewal of the lease queued behind the command's own body, and timed out after 3 s.

**Fix.** Renewals overlap, and each may wait as long as the lease lasts.

**Cost.** More concurrent connections to a slow replica. A renewal crosses the queue twice, so a queue of over
about 7 s can still expire the command.

**Test.** `test_renewals_may_wait_behind_the_body_of_their_command`.
