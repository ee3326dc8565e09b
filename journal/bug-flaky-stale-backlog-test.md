# A test of stale refusals depended on the machine's speed

**Found by.** An independent test of the fixes to serving (a model).

**Symptom.** `test_lazy_box_with_no_idle_time_refuses_stale_requests_without_decoding` failed 3 of 24 runs, and a copy 2 of 36 on 0.5.0. The failure did not recur in 32 further runs on other cores.

**Cause.** It needed 2,000 replies to `/metrics` to keep the server busy for over 45 ms without a wait. That took 81 to 154 ms here, and the failures that were timed had the shortest backlogs.
Above 112 ms any box refuses, so the test then showed nothing.

**Fix.** Seventy requests each take a fixed millisecond, and fit in one read. It passed 25 of 25 runs, and 8 of 8 beside six busy loops. With the rule for a saturated box removed, it failed 4 of 4.
