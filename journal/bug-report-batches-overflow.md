# Two replicas called thousands of reporting boxes silent

**Found by.** An independent test of the limits (a model).

**Symptom.** With 20,000 emulated boxes of 64 tasks behind one replica, the other two listed up to 5,890 as `silent`, and their totals were 30 s behind.

**Cause.** A heartbeat carries 256 kB of reports, and the next followed 0.25 s after its reply. The queue kept 256 batches of any size, and dropped the oldest with no log entry.

**Fix.** A full heartbeat or reply is followed by the next at once. The queue's limit is 8 MiB, and an overflow logs `reports_dropped`.

**Tests.** `tests/coordinator/test_batch_relay.py`
