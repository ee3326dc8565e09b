# A timeout that no device could keep was refused after it

**Found by** an independent test of the changes of 0.7.0 (a model).

**Symptom.** A box with a latency target refused 85 of 146 requests of 10 rows and 40 ms after their timeout, and so showed as `late`.

**Cause.** Such a request returned before any estimate recorded it, so that it would [cost others nothing](bug-refused-request-costs-others.md). The shortest timeout, which times the reads, was among them.
That timeout was also forgotten by a fifth at each update, even while such requests continued.

**Fix.** Every timeout times the reads, as one of at least 10 ms, and is kept for a second. Batches and reserves still follow admitted requests only. None of 146 was late.

**Cost.** Such a client makes its box wake more often, as one with an admitted timeout does.

**Test.** `test_timeout_that_no_idle_device_could_keep_is_refused_on_time`.
