# A batch waited for the runtime's idle threads

**Found by.** The black-box check, seed 9311, stage `scales-int8`, in two runs. One request got 504 `slowdown` in the first
batch after a swap, and three got 504 `stalled` during a load. The server's core had no stall.

**Cause.** An idle thread of ONNX Runtime's pool spins for about 50 ms before it sleeps. `session.force_spinning_stop` ends
that only when a run returns, so the threads spin during a run, and from the creation of a session until its first run. In a
real-time server they are all `SCHED_RR` at one level, so none preempts another. Once they occupied every core, a thread with
a part of the batch waited behind one that spun, while the server spun for that thread. The server also waited during a load,
which runs at that level and takes the GIL, and in the release of a session, which joins its threads. The server itself was
never in a run queue, so the check saw no stall of it. Normal threads were starved too: both records have a slow `fsync` that
ends with the delay.

**Fix.** The pool's threads never spin (`session.intra_op.allow_spinning`).

Three real-time processes on six cores ran that stage's model for 60 s, with a swap about every 0.1 s. The longest times:

| | Before, 1,349 swaps | After, 1,719 swaps |
|---|---|---|
| First batch of a session | 83 ms | 6 ms |
| Any other batch | 76 ms | 10 ms |
| Release of the old session | 70 ms | 10 ms |
| Delay of a wake-up during a load | 74 ms | 6 ms |
| Garbage collection | 2 ms | 1 ms |

Another process had 206 `fsync` calls above 20 ms before, and none after. A model that PyTorch serves has another pool. Its
longest batch in 40 s of that experiment took 24 ms, and 23 ms with `OMP_WAIT_POLICY=PASSIVE`, so that pool is unchanged.

On six cores, the check then passed in all five runs, with 471 swaps: seed 9311 three times with `scales-int8` and once with
`int8`, and seed 9313 with `scales-int8`. Two replies were late, both in a stall of the client.

**Cost.** On four threads, a network of ResNet-18's size in FP32 takes 15.6 ms instead of 14.0 for one row, and 108 instead of
105 for eight. The check's small model takes the same time. A spin of 0.5 ms (`spin_duration_us`) also removed the delays, at
no measured cost, but a batch could then still wait that long in each operator.

**Test.** `tests/learning/test_runtime_threads.py`.
