# Refused urgent requests excluded the others from an idle device

**Found by** an independent test of the changes of 0.7.0 (a model).

**Symptom.** Beside 12 urgent requests a second of 39 rows, of which it answered 1 in 124, a box with a latency target answered 22% of the others, and ran at 12% of its peak.

**Cause.** Offered work alone decided that a higher priority overloads the device, and then only an empty plan admits a lower one. That one row waited for a batch that nothing could join, and left no room for an urgent request either.

**Fix.** No batch waits during such an overload, and it excludes lower priorities only while its admitted requests have 30% of the device. The box answered 90% of the others, at 58% of its peak.

In virtual time, with 34 rows and a target:

| | Others answered | Urgent answered | Share of the peak |
| --- | --- | --- | --- |
| Before | 23% | 15% | 33% |
| Only the 30% | 98% | 3% | 52% |
| Only no waiting | 36% | 34% | 65% |
| Both | 47% | 31% | 66% |

**Tests.** `test_urgent_overload_does_not_reduce_the_answered_rows_of_a_box_with_a_target`, `test_urgent_requests_that_are_nearly_all_refused_exclude_no_lower_priority`.
