# The promise check excused late replies that the product could have caused

**Found by.** An audit by reading (a model).

| Excuse | What passed | Now |
| --- | --- | --- |
| Any uninterruptible wait of a server, and its time in the run queue | A blocking fsync; the hangs behind a starved trainer's `mmap` | Only a stall of its core, which a watcher of the highest priority measures, or a page migration |
| 10 ms of stalls for a 504, and the lateness alone for an answer | A stall of half the box's margin | A stall longer than both the margin and the lateness |
| The clock restarted after a TLS handshake | A box that took 10 s to accept a connection | The handshake has 150 ms of its own: `P1 slow_connection` |
| The client's own lag, with no limit | Any late answer while the client was busy | Over 1 request in 10,000 voids the stage: `load client_lagged` |

The client's lag is not the product's fault, so it is bounded instead of counted. Kernel timestamps would remove it, but aiohttp does not expose them.

**Test.** In `tests/tools/test_promise_check.py`: `test_a_wait_that_the_product_can_cause_explains_no_late_reply` and the three that follow it. Both new rules have a planted violation.
