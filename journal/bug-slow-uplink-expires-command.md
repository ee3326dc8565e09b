# A command with a large body expired on a slow uplink

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** Over 1 Mbit/s with a queue of 3.5 s, `gate-data` failed with `the command expired`. The command of
0.3.0 succeeded.

**Cause.** Each renewal of the lease queued behind the command's own body, and timed out after 3 s.

**Fix.** Renewals overlap, and each may wait as long as the lease lasts. A renewal crosses the queue twice, so a queue
of over 7 s still expired the command. The client now sends a body in parts of about 2 s, one at a time, and then
the command, so it builds no such queue. Renewing on each arriving byte was rejected: a queue could then run a
command long after its client had exited.

**Cost.** More concurrent connections to a slow replica. Each part costs a connection and its round trips. A link that
other traffic delays by over 3 s is still taken for a replica that does not answer.

**Test.** `test_renewals_may_wait_behind_the_body_of_their_command`, and
`tests/coordinator/api/test_slow_uplink.py`.
