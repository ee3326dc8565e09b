# With a latency target, throughput collapses beside busy processes

**Not fixed.** [Shedding beside other work](replay-and-shedding.md#shedding-beside-other-work) has the finding and the cause.

**Attempt.** An unprivileged box stopped shedding if its wait for a CPU stayed over twice the limit for 3 s, and widened its margin
instead. One run of each case, with no privilege:

| | As it is | Attempt |
| --- | --- | --- |
| Beside four busy processes: answers/s of 250; of 20 | 1.5; 7.2 | 182; 6.5 |
| 50 boxes on two cores: late requests | 91 | 403 |
| 70 boxes | 165 | 329 |

It passed the test below, but did nothing for a quiet box, and crowded hosts had more late requests, nearly all by the
load generator's lag. A refusal is better than a late reply, so it was discarded.

**Test.** `test_box_with_a_latency_target_answers_although_it_waits_10_ms_for_a_cpu`, in `tests/known_issues/`.
