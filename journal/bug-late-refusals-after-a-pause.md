# Throttled boxes refuse late after a pause

**Partly fixed.**

**Found by.** `python benchmarks/chaos.py --first-seed 531 --seed-count 1 --device native`.

**Cause.** The run has eight boxes, three replicas and a real-time load generator on two cores. In the 1.6 s after its pause,
a traced server ran for 0.17 s, waited 0.74 s in the run queue, and was stopped by the throttle for the rest. It got 700 new requests a
second, and had to accept 1,800 expired connections first, since the listen queue is first in, first out.
That took 35 ms of CPU time, and so 0.5 s. Two parts were the box's fault: it handled expired input between each 256 connections,
and it [computed requests whose clients had left](bug-request-dated-by-fin.md).

**Fix.** Once the newest accepted connection has expired, the rest of the queue is accepted at once, with `accept4`, which takes
half the time of `socket.accept`.

| Late requests in each run | Before | After |
| --- | --- | --- |
| Two cores | 590, 815, 403, 483 | 1,087, 360, 92 |
| `--cores-per-run 4` | 38 | 12, 15 |

The second run also lost 14. A prototype of the fix had 231 and 0. On two cores the spread hides any gain.

**Open.** The kernel's accepts alone take over 9 ms, so a server with a tenth of a core has little time left. Closing
the listener would discard the queue, but with no reply and no count. A shorter queue would delay a burst's connections by a
second. A second listener with `SO_REUSEPORT` would let another process share the port.

**Cost.** After a pause the event loop can spend tens of milliseconds on a full queue.

**Test.** `tests/box/serving/test_input_backlog.py::test_expired_listen_queue_is_accepted_without_yielding_to_other_input`.
