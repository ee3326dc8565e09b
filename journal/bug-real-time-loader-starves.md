# An overloaded real-time box on one core loads no new version (open)

**Found by.** An independent test of the fixes to serving (a model).

**Symptom.** A metered box at real-time priority had one core, 250 requests a second, and a model that takes 7 ms of CPU time a row.
After a `rollback` it answered with the replaced version for the remaining 19 s of the load (4 of 4 runs). The answers were on time,
and named their true version. A native box, which is not real-time, swapped in 6.1 s.

**Cause.** `lower_priority` puts the loader one real-time level below the server, and those levels are strict. Beside a thread that was
busy for 1 s on the same core, such a worker got 3 ms of CPU time, against 102 ms under the normal policy (one run each).

**Not fixed.** No fix has been tried. A loader at the server's level would delay batches, so it needs a bounded share of the core.

**Test.** `test_real_time_loader_can_run_on_a_core_that_batches_fill` is expected to fail.
