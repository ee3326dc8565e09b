# One replica with a fast clock deleted fresh manifests

**Found by.** An independent test of the core (a model).

**Symptom.** After 70 rollbacks, a replica whose clock was a day ahead removed 96 of 140 manifests. They were under 5 minutes old, and the retention was 72 minutes.

**Cause.** The guard against a wrong clock was the number of later rounds times the period. Commands, early commits and a raised period make that exceed the real time.

**Fix.** Each commit adds to the catalog how long its replica has known the head, by the monotonic clock. That is a lower bound of the real time, and it must also exceed the retention.
A history without a measurement counts the gap between the recorded dates, at most its rounds times the period. Using those dates alone was rejected: the newest gap needs today's clock.

**Cost.** One number for each history in the catalog. A manifest stays at least 32 rounds longer, and longer by the time in which no replica ran. A commit by a replica of 0.5.0 drops the measurements.

**Test.** `test_manifests_are_packed_and_expire_only_if_clock_and_count_agree`, which had expected the deletion, and `tests/coordinator/protocol/test_history_expiry.py`.
