# A priority that needs half of the device loses to a lower one

**Found by** a reading of the journal (a model).

**Symptom.** In virtual time, 7.7% of 180 requests/s with priority 2 and 60 ms were refused beside a surge of priority 3, and 0.5% alone. At 240/s it was 23.5%, against 7.7%.

**Cause.** Its requests filled the queue to their due times, which made batches small, and lower ones left room only for its mean rate of the last 2 s.

**Fix.** It keeps its own slack, and lower priorities leave [twice its rate of the last second](one-admission-rule.md). That leaves 3.4% and 10%, against 0.3% and 4.9% alone.
The rest is the price of a device that lower priorities keep busy, since no batch is preempted.

**Test.** `test_heavy_priority_with_a_short_timeout_is_not_refused_for_a_lower_one`.
