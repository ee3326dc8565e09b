# Real-time servers waited behind a model's load

**Found by.** The black-box check, seed 9311, stage `int8`, on four cores: 12 requests got 504 as three boxes swapped.

**Cause.** With several cores, a runtime that has a thread pool was prepared at the server's own priority, which the pool
inherits. On the metered device that is `SCHED_RR`, so a server that woke on a loader's core waited out its time slice of
100 ms. The check recorded waits of 73 to 87 ms in the run queue, and usually excused them as the host's.

**Fix.** A real-time server always loads one level lower. Its pool is then still above every normal process.

Stages `int8` and `scales-int8` then passed with no late reply by a run queue. An earlier run of `int8` alone had 49.

**Cost.** Another box's server can preempt a pool's thread.

**Test.** `tests/box/serving/test_model_loading.py::test_real_time_server_loads_one_level_lower_although_the_runtime_has_a_pool`.
