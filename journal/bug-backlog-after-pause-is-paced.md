# Requests that followed a pause got no reply for over a second

**Found by.** Chaos seed 531 on the native device: 524 requests that were sent after a pause timed out at the client.

**Cause.** A throttled box needs longer than the deadline to accept the thousands of connections of a pause. Newer
connections expired meanwhile, and joined those that are read at 320 a second, while 650 a second arrived. We infer
this from the code and the run's latencies.

**Fix.** Only connections that were late before the box began on the queue are read slowly.

**Cost.** More refusals are sent at once after a pause.

**Open.** The kernel's listen queue is first in, first out, so the first requests after such a pause are still late.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_connections_that_expire_while_the_queue_is_accepted_are_not_postponed`.
