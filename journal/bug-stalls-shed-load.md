# Short stalls make boxes shed load on idle cores

**Found by** an independent test of the limits (a model).

**Symptom.** With a tenth of all cores taken for 8 to 16 ms at a time, boxes with a latency target refused 3 to 16% of their requests, on a host that was 26 to 60% idle.

**Cause.** Shedding followed only the mean wait for a CPU, and two stalled wake-ups in half a second exceeded its limit.

**Fix.** Such waits count for a quarter [while the cores have spare time](spare-time.md). The boxes refuse 0.1 to 0.4%.

**Test.** `test_stalls_that_the_margin_covers_shed_no_load`.
