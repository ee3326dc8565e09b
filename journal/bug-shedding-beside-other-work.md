# With a latency target, throughput collapses beside busy processes

**Fixed from Linux 6.12 on.** [Shedding beside other work](replay-and-shedding.md#shedding-beside-other-work) has the finding and the cause.

**Attempt.** An unprivileged box stopped shedding if its wait for a CPU stayed over twice the limit for 3 s, and widened its margin
instead. One run of each case, with no privilege:

| | As it is | Attempt |
| --- | --- | --- |
| Beside four busy processes: answers/s of 250; of 20 | 1.5; 7.2 | 182; 6.5 |
| 50 boxes on two cores: late requests | 91 | 403 |
| 70 boxes | 165 | 329 |

It passed the test below, but did nothing for a quiet box, and crowded hosts had more late requests, nearly all by the
load generator's lag. A refusal is better than a late reply, so it was discarded.

**Fix.** The box asks for a time slice of 1 ms. It then preempts busy processes when it wakes, and waits only for other servers, which have the same slice.
One run of each, with no privilege:

| | Default slice | 1 ms | 0.1 ms |
| --- | --- | --- | --- |
| Beside four busy processes: answered of 250/s; of 20/s | 9%; 46% | 100%; 85% | 100%; 73%, and 26 late |
| 50 boxes on two cores: refused; late | 0.20%; 0 | 0.15%; 0 | |
| 70 boxes, 233,410 requests | 3.2%; 0 | 0.29%; 21, of which 15 in a stall of a core | |

**Cost.** Servers also preempt a load generator on their cores, so a crowded host sheds later.

**Test**, of an older kernel. `test_box_with_a_latency_target_answers_although_it_waits_10_ms_for_a_cpu`, in `tests/known_issues/`.
