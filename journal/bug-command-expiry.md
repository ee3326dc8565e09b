# An interrupted `rollback` took effect rounds later

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A paused replica continued, and ran the request of a process that had exited five rounds earlier.

**Cause.** A request had no expiry, and only another command changed its revision.

**Fix.** The read of the revision grants a lease of 15 s on that replica's monotonic clock, which the client
renews each second. The handler is refused or cancelled when it expires. An expiry by rounds would not work on a
frozen fleet, and a fixed one would have to be as long as the slowest `publish`. A write that the replica has
already passed to etcd cannot be withdrawn.

**Cost.** One read before each further attempt, and one request a second during a command. Requests of 0.3.0's
client have no lease. `rollback` now waits up to 600 s for a replica that renews its lease.

**Test.** `tests/coordinator/api/test_command_lifetime.py`:
`test_command_that_arrives_after_its_lease_is_refused` and
`test_running_command_expires_if_its_client_is_silent`.
