# Three tests of timing failed now and then on crowded cores

**Found by.** Runs of the test suite beside other work, and an audit by reading (a model).

**Symptom.** `test_main_job.py`, the simulator's agreement test and `test_twice_the_capacity_through_clock_steps` failed without a change
to the code. No log of a failure had been kept, so each was provoked on three cores.

| Interference | Test | Before | After |
| --- | --- | --- | --- |
| 36 busy loops | Clock steps | 5 of 5 failed, with latencies of 0.25 to 2.5 s | 0 of 5 |
| Every core taken for 45 ms every 2 s | Clock steps | 4 of 5 failed, on a 504 | 0 of 5 |
| 3 busy loops | Main job; agreement | Both failed: no version was learned; 4,440 wrong answers for 1,747 | Both passed, also with 45 ms taken every 5 s |

Nine busy loops did not fail the first (0 of 6), nor did three cores with no other work fail the last two.

**Causes.** All three are in the tests' preconditions.

1. The test's client ran at normal priority, and its own wait for a core counted as the box's latency.
2. A trainer runs under `SCHED_IDLE`, so any other process on the machine starves it. P5 allows that, but both tests need training.
3. A stall of the host beyond the box's margin makes admitted requests late. The fault model allows that, but one late request failed a test.

**Fix.** `tests/support/host_timing.py`. The client runs at real-time priority, as the load generator does. `mirabel run` gets a session of its own
with the highest autogroup weight, so its trainers compete only with its own processes. A late reply is excused only if a watcher of the highest
priority measured a stall of one core, during that request, that was longer than both the margin of 20 ms and the reply's lateness. No limit, load, duration or seed changed,
and with no such stall each test asserts what it did. The tests of a hundred swaps and of a halved service rate share that client, and so that excuse.
A second check found it unbounded. It now covers at most 5% of a test's requests, and in those three tests only the statuses 200, 503 and 504.

**Rejected.** Raising the trainers to normal priority would have tested another product. Repeating a failed test would hide a rare fault.

**What remains.** A stall of any core counts, since these servers are not pinned. The weight has no effect where autogroups are off or a cgroup controls the CPU, and none of this applies without root.
The main job still [misses its limit now and then](bug-first-rounds-omit-a-box.md), for reasons in the rounds. That a starved trainer reported `nothing_new` was [the product's own bug](bug-starved-trainer-reports-nothing-new.md).
