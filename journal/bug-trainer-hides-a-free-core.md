# A busy trainer made two workers share a core

**Found by** an independent test of the limits (a model).

**Symptom.** At half load, a two-core box refused 2 to 4.5% of its requests while its trainer ran, and under 1% while that was stopped.

**Cause.** A worker that wakes while the event loop has one core can be put on the other worker's. The kernel pulls it to the loop's core when that falls idle, but apparently not when it falls to a `SCHED_IDLE` trainer. The kernel was not traced.

**Fix.** A worker that begins to compute on the core of another moves itself off it, and restores its affinity. Lasting pins were rejected on paper: boxes that share a machine would all load its first core.

| About 1,250 requests in each cell | Unserved: trainer running; stopped | Run-queue time an answer, ms |
| --- | --- | --- |
| Before | 1.6%; 0.2% | 4.1; 1.5 |
| After | 0.5%; 0.7% | 2.0; 1.4 |
| After, a second run of 1,550 | 0.1%; 0.2% | 1.8; 1.3 |

**Test.** `test_worker_leaves_the_core_of_another_and_stays_unpinned` covers the move, and not the kernel's placement.
