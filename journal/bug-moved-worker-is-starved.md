# A worker moved to a core that a more urgent program held

**Found by** an independent test of [the workers' move](bug-trainer-hides-a-free-core.md) (a model), before its release.

**Symptom.** A busy process at niceness -15 had one of an unprivileged box's two cores. At 40% of its capacity the box sent 504s, which 0.7.0 did not.

**Cause.** A worker left the other's core for the busy one, where it got 2% of the time.

**Fix.** If a moved batch waits over 10 ms and over twice its CPU time, no worker moves for 30 s.

| 2,345 requests in each cell, over TLS | Neighbour at niceness -15: 504s; refusals | At 0: 504s; refusals |
| --- | --- | --- |
| 0.7.0, with no moves | 0; 57 | 0; 92 |
| Always move | 12; 329 | 0; 5 |
| Back off (chosen) | 1; 107 | 0; 54 |

Beside a busy trainer 0.8% were unserved, against 0.3% while it was stopped. Releasing the GIL during the move did not help: 7 requests of 1,608 got 504, against 3.

**Limit.** The batch that shows the starvation can be late, once in 30 s. Moves stay because every box has a trainer, and few have such a neighbour.

**Test.** `test_workers_stop_moving_for_a_while_after_a_move_has_starved_one`.
