# One admission rule for every priority

## Problem

A request above the lowest recent priority skipped the slack that keeps batches large, and a refused request was recorded like an admitted one.
So one odd request cost a box [half of its answers](bug-two-priorities-halve-throughput.md), [even if it was refused](bug-refused-request-costs-others.md).

## The rule

Every request leaves the same slack, and is judged by the load of its own and higher priorities. One that does not fit at the end of the queue may overtake lower
priorities, and must then keep that slack. Only admitted requests make others leave room.

The figures are virtual time: 200 or 400 seeded mixes of two to four clients, on a metered device and four CPUs with one to four workers, at 0.5 to 3 times the capacity,
with timeouts of 60 to 150 ms and up to four rows. Goodput is a share of the device's peak with plain requests, or of the offered rows if those are fewer.
Inversion is the share of its rows that the highest priority loses to the presence of lower ones. No admitted request was late in any row.

| Each row adds to the one above | Mixes under 80% | Worst goodput | Worst inversion |
| --- | --- | --- | --- |
| Before | 17% | 39% | 14% |
| The same slack for all; only admitted requests are recorded; a floor for batches and a cap for the reserve | 7.5% | 42% | 79% |
| No reserve for a priority that can wait behind the request, or that has had no request | 4.3% | 40% | 32% |
| No reserve if a worker is idle | 4.0% | 73% | 32% |
| The higher work counts twice; nothing queues below a priority that overloads | 5.0% | 68% | 8% |
| A batch of an overload may grow to an efficient size; slack for workers (the final rule) | 4.0% | 66% | 19% |
| The final rule, with one priority for all | 1.3% | 73% | |

The rows with 400 mixes have worse extremes than those with 200. Of 300 other mixes, at 1.5 to 3 times the capacity and with timeouts from 70 ms, three are under 80%, and the worst has 75%.
**So 80% does not hold for every mix.** The misses are mostly loads near the capacity, in which requests take a third or more of their timeout.

## What failed

- A reserve of four times the higher work took [a heavy priority's](bug-heavy-priority-loses.md) refusals from 5.2% to 1.9%, and doubled the mixes under 80%.
- Overtaking without its own slack made small batches: 216 answers/s in place of 253.
- Halving the reserve of every request that joins a small batch gave the best goodput, and 6.3% refusals of that priority. Only short timeouts get it.
- With rows of 33 ms on two workers, the capped reserve left 47% of 60 ms hazards unserved, against 12% before. Such a device keeps the uncapped one: 16%, at half of its goodput, as before.

## Several workers

Batches on two busy cores take one or two times their prediction, since one worker shares its core with the event loop, and a median of five misses that.
A two-core INT8 box on a busy host got about 2,700 mixed requests/s, of which it can answer a quarter. A fifth had priority 1 and 70 ms. It also got plain surges of three times its capacity.

| Slack of every request | 504s in 4 s of the mix | Surges with a 504 |
| --- | --- | --- |
| None (0.5.0) | Not run | 8 of 10 |
| Half of its wait, until an overload is measured | 6 to 38 | 11 of 34 |
| Half of its wait, always and after overtaking; the mean slowdown | 0, 0, 0 and 2 | 0 of 13 |

The two changes of the last row were not measured apart. At 90% of the capacity, virtual time shows 0.7% refusals with 8 ms rows in place of 0.3%, and 8.6% with 33 ms rows in place of 6.8%.

**Urgent requests pay for that slack if rows are slow.** Beside twice the capacity, two workers answer this share of 7 hazards/s with 60 ms, in virtual time. A real box with requests of 28 ms answered 76%, against 96% (29 hazards each).
A smaller slack was not tried, since it risks late answers.

| A row, ms | 20 | 23 | 26 | 30 | 33 |
| --- | --- | --- | --- | --- | --- |
| Without the slack | 100% | 99% | 97% | 79% | 71% |
| With it | 99% | 92% | 81% | 67% | 52% |

## Staggered batches, which were removed

Most of those refusals met two slow rows that had started together. So a lower priority's batch was delayed on the last free worker, until another worker
would be free within the wait that an urgent request can afford, or within an even share of a batch.

In virtual time, each cell is the share of hazards answered, and the goodput, on the same two workers at twice the capacity. The first row and the last have two or three seeds, and the others one.

| A row, ms | 23 | 26 | 30 | 33 |
| --- | --- | --- | --- | --- |
| No staggering (kept) | 92-93%; 97% | 71-81%; 95% | 65-68%; 91% | 52-60%; 86% |
| Refuse a lower request that would start too close to another | 97%; 96% | 96%; 84% | 92%; 62% | 92%; 52% |
| Delay it, for as long as urgent requests need | 97%; 97% | 95%; 93% | 91%; 77% | 92%; 59% |
| Delay it by an even share at most | 97-99%; 97% | 92-95%; 93% | 73-79%; 87% | 67-75%; 72-78% |

Two real boxes, with and without the last rule, then got the same arrivals in alternating windows, on two cores of a busy machine. Each cell has the count with it, and then without.

| A row, ms | Load | Hazards answered | Bad answers of all tasks |
| --- | --- | --- | --- |
| 22 | 2 | 113; 100 of 122 | 1,608; 1,503 of 2,871 |
| 25 | 2 | 57; 61 of 82 | 1,272; 1,106 of 2,038 |
| 30 | 2 | 65; 64 of 108 | 1,306; 1,221 of 2,136 |
| 33 | 2 | 21; 26 of 92 | 1,742; 1,742 of 2,138 |
| 22 | 0.6 | 121; 117 of 122 | 83; 76 of 916 |
| 25 | 0.6 | 83; 79 of 90 | 116; 86 of 669 |
| 30 | 0.6 | 77; 67 of 89 | 132; 117 of 674 |
| 33 | 0.6 | 41; 45 of 95 | 330; 329 of 665 |

It answered 19 more hazards of 800, and gave 409 more bad answers in all. The machine's speed varied, most in the run with 33 ms, which had 3 and 8 late requests.
`test_slow_rows_keep_80_percent_of_the_peak_beside_urgent_requests` fails with it.
