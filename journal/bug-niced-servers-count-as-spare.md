# Niced servers took their own time for spare time

**Found by** an independent test of admission (a model), before a release.

**Symptom.** An unprivileged fleet of 64 boxes under `nice -n 5` was offered 19,400 requests/s on two cores. 12,202 requests were late, against 2,430 before boxes read their [spare time](spare-time.md).

**Cause.** The kernel counts all niced threads together, so a full host seemed to be free, and boxes shed too late.

**Fix.** A niced server counts only idle time. 3,556 were late, and 47% were refused in place of 29%. That is one run each, on cores whose speed varied.

**Test.** `test_spare_time_is_the_idle_and_niced_time_of_the_allowed_cores`.
