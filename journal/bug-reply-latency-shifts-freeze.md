# A slow first directive gave weight to a freeze's first labels

**Found by.** A review of the tests of [an earlier fix](bug-labels-before-first-directive.md) (a model). A sleep had been added to one.

**Symptom.** In a test with a real agent and replica, labels from just after `freeze` got a round if the reply took 0.5 s.

**Cause.** A directive gives a freeze's start and end as ages. The agent subtracted both from the time of the reply's arrival,
which shifted the interval by the reply's latency.

**Fix.** The agent subtracts the start's age from the time of its request. The earlier test has its original form again.

**Cost.** Labels from up to one request's duration before such a freeze add no weight.

**Test.** `test_reply_latency_gives_the_first_labels_of_a_freeze_no_round`.
