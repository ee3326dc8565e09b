# One serving core, and a box that is short of CPU time

This replaces the rules of [serving-scheduler.md](serving-scheduler.md) and the last section of
[stalls.md](stalls.md). Virtual-time figures are from `tests/support/scheduling.py`. Real ones are from
shared AMD EPYC guests, mostly one run each.

## Problem

Stopped for 75 of each 100 ms, a metered box was late for 12-18% of its requests, and 90 boxes on two
cores for 3-5%. The margin ended at 45 ms, a miss fed nothing back, and the loop existed three times.

## One rule for fairness and batch size

A request must leave slack in proportion to its task's backlog. At 462/s in clumps of 3:

| Rule | Refused | Lightest task | Two heavy tasks, answers/s |
| --- | --- | --- | --- |
| Five mechanisms (before) | 32.3% | 0% | 158, 151 |
| Only a batch's first request, a quarter of the backlog | 37.8% | 8.5% | 161, 83 |
| Every request, a quarter | 37.2% | 0.5% | 144, 119 |
| Every request, a half | 32.9% | 0% | 158, 130; but 1.7% refused at 262/s in clumps, against 1.0% |
| **A quarter, and 40% of the window in an overload** | 31.4% | 0% | 171, 138 |

Two heavy tasks are less equal than before. Squaring the share did not help. Slack from the backlog
alone cost 2 points in an overload when input was read between batches, where the backlog is smallest.

Bursts whose every wake-up is 5 ms late had 52-74 late requests in 200 runs while that latency scaled
the speed estimate, and none once the last one was added to the overhead (158 before).

## Stops

Virtual time, 250/s, 200 s. Each cell is the share answered and the late requests after the first second.

| Step | 50 of 100 ms | 75 of 100 | 100 of 1,000 |
| --- | --- | --- | --- |
| Margin = longest recent delay | 56%, 108 | 31%, 140 | 83%, 0 |
| A supply bound for recurring stops | 66%, 10 | 26%, 0 | 83%, 0 |
| No waiting while stopped | 66%, 0 | 24%, 0 | 83%, 0 |
| A 3 ms timer, and the phase of regular stops | 85%, 0 | 34%, 0 | 95%, 0 |
| **A full guard; a metered batch runs through a stop** | 87%, 0 | 77%, 0 | 96%, 0 |

The last two rows are 12 runs of 60 s. A box that sleeps until a batch ends sees only the end of a stop,
and its cycle locks to the stops, so it underestimates them for ever. Hence the timer. With half a guard,
virtual time had no late request and a real server 58 in 5,018. Two more faults showed only on real
servers or in rare seeds: the repair of a plan used other due times than admission, and it ran before a
stop between admission and start had been recorded.

Beside 16 busy processes, an unprivileged metered box answered 114/s of 250, and 236/s with a time slice
of 0.1 ms. A native box got worse: 160-196/s with 8-10 late, against 248-251/s and none. It keeps the default slice.

## Real-time priority and the one-second stalls

One busy thread on one core for 4.5 s, with gaps over 12 ms:

| Thread | Neighbour | Gaps |
| --- | --- | --- |
| `SCHED_RR` | none | none |
| `SCHED_RR` | normal, or `SCHED_IDLE` | 51-54 ms every 1.00 s |
| `SCHED_RR`, 97% busy | `SCHED_IDLE` | 53-54 ms every **1.03 s** |
| `SCHED_RR`, 90% busy | `SCHED_IDLE` | none |
| normal | either | none |

So real-time priority causes stalls of that size and period, and an idle trainer is enough to trigger them.
We expected to drop it. But with 70 boxes on two cores, niceness -5 or -15 had 1.3-2.7% late and
`SCHED_RR` none; 50 native boxes had 1.2% and none. It stays where it is permitted, and a bus does not need it.

## Too many boxes

90 boxes on two cores, 8,300 requests/s. Before: 2.6-5.2% late.

| Step | Late | On time/s |
| --- | --- | --- |
| Wide margin, no waiting | 0.64% | 3,400 |
| Batches spaced by 10 times the run-queue wait | 0.27% | 3,100-3,400 |
| By 120 times | 0.12-0.38% | 1,400-6,000 |
| Clock watching only if the stall was not in the run queue; room for a paced batch; refusal before decoding | 0.28-0.46% | 4,000-7,200 |
| Target 90 ms in place of 75 | 0-0.65% | 2,200-7,700 |

A refusal saves little: we fitted about 75 µs a request, 150 µs a wake-up and 600 µs a batch. A wide
margin shortens batches and so raises the load, which is why spacing is needed. The outcome is
bimodal. While real-time threads stay under about 85% of the cores, nothing is late. One 50 ms stall of the
kernel, with the queue behind it, takes every margin to 100 ms for several seconds. Spacing that began
at 0.3 ms of lateness refused 3-17% at 50-60 boxes, where the old rules refused 0.5%, so it begins at 0.7 ms.

A profile of 50 boxes at equal targets had 21% more samples than version 0.1.0, spread over decoding,
replies and the core. The target of 90 ms pays for most of that. The inference of a paused client from gaps in
its arrivals is gone, so a surging box tolerates about 30 ms of send lag and no longer 60.

## What remains

Of three 1,000-box floods, two saturated their host and refused up to three quarters of the requests, at the same
CPU time per offered request as the healthy run. Version 0.1.0 was not run beside them, so we do not know
how much of that is the host and how much a state that sustains itself: a wide margin means short batches, and a
refusal costs almost as much as an answer. With 90 boxes on two cores, version 0.1.0 answers more on time, with ten
times the late requests. The next step is a cheaper refusal and a cheaper wake-up, not another rule.
