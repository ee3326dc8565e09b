# Admission and the just-enough reservation

## Problem

A surging box gets 262 requests/s on a device that does 350 units/s, with 2 units of overhead per
batch. Greedy batching spends all of it (1 unit/s left), so the boxes that see the new scene cannot
train. Waiting frees compute, but it must refuse at most 0.1 point more than greedy batching, survive
overload, and never make a request late. Figures are from one box in virtual time (the driver is
`tests/support/scheduling.py`) unless they name a real run.

## Each rule by itself

| Rule | Load | Without | With |
| --- | --- | --- | --- |
| Lazy start | 262/s | 1 unit/s left, 0.00% refused | 52 units/s, 0.03% |
| Batch-size protection | 462/s, clumps of 3 | 63.8% refused | 31.9% (bound 30.3%) |
| Priority for light tasks | the same | light tasks 19.5% refused | 0.0% and 0.4% |
| 5% reserve for light tasks | 2,012/s, clumps of 3 | 5.0% and 5.0% | 0.2% and 4.4% (noisy: 240 requests) |
| Thinning | 900/s and 250/s on two tasks | 243 and 68 answers/s | 158 and 151 |
| Headroom that follows refusals | 262/s, clumps of 3 | 2.36% refused (greedy 0.93%) | 0.94% |
| Greedy above capacity (reverted, see below) | 462/s, clumps of 3 | 32.3% refused, 5 units/s | 31.5%, 0 units/s |

## Headroom

A fixed headroom was the first design. It met the target only for Poisson arrivals at 262/s:

| Headroom | 262/s | 262/s, clumps of 3 | 302/s |
| --- | --- | --- | --- |
| 0 ms | 0.11% refused, 59 units/s | 2.6%, 63 | 3.0%, 23 |
| 10 ms | 0.06%, 58 | 2.1%, 62 | 2.5%, 22 |
| 30 ms | 0.02%, 53 | 1.6%, 59 | 1.8%, 18 |
| greedy | 0.00%, 1 | 0.7%, 22 | not run |

No constant suits every burstiness, so the headroom is proportional to the recent refused fraction.
The fraction at which batching turns greedy decides the worst excess over greedy in a sweep of 13
loads: 0.10 point at 0.002, 0.13 at 0.004, 0.20 at 0.008, and 2.0 with no feedback. The default is
0.002. It has a price: a box at 292/s keeps 2 units/s where it could keep 29 for 0.8 point more
refusals. `serving.lazy_refusal_fraction_max = 1` selects that side of the trade.

Batching greedily above capacity (27efc62) saved 0.8 point of refusals there, and was reverted: the
last few units a second are all that an overloaded box has for learning. On `budget_280`, seed 1, the
bad-answer rate was 49.9% with it (30 boxes) and 39.2% without (100 boxes), against 56.9% frozen. With
`lazy_refusal_fraction_max = 1` it was 32.9% (30 boxes). So the 0.1-point limit now binds only under
capacity, and its test case at 450/s became a separate test with a limit of one point.

One point is not a bound at other loads. These are the extra refusals of lazy over greedy batching in
points, as the range over seeds 0 to 2, from 240 s of `tests.support.scheduling.simulate_box`:

| Offered, requests/s | Single arrivals | Clumps of 3 | Clumps of 5 | Clumps of 10 |
| --- | --- | --- | --- | --- |
| 342 | 0.3-0.7 | 0.0 | 0.0 | 0.0 |
| 372 | 0.4 | 0.8-1.5 | 0.3-1.0 | 0.0 |
| 392 | 0.2 | 1.2-1.4 | 0.8-1.6 | 0.0-0.2 |
| 412 | 0.1 | 0.9-1.0 | 1.5-2.0 | 0.5-1.6 |
| 462 | 0.0 | 0.4 | 1.0-1.2 | 2.2-2.3 |

Requiring room for 1.5 or 2 times the sustaining batch size, in place of 1, only added refusals at
262/s (0.08% and 0.16% against 0.06%). Capping the room at 30%, 40% and 50% of the window refused
35.7%, 33.2% and 32.7% at 462/s.

## What the real cluster showed and virtual time did not

- **The onset of an overload.** The rate estimate lags by about a second, so protection was off
  while the plan filled with batches of one or two rows. Each started 1-3 ms after its predecessor
  ended, and the sum exceeded the 20 ms margin: 35-65 late requests per fault-injection run. The plan
  now charges the measured gap per batch, and a plan of three batches turns full protection on. The
  two changes went in together. Backdating a batch's start to its planned time would also have
  worked, and was rejected: the meter would then credit work that had not begun.
- **That fix was incomplete.** See [below](#the-onset-of-an-overload-again).
- **A stall is not a slowdown.** Timing a metered batch by the wake-up that ends it would multiply
  the estimate after every stall. The device reports its own duration, and timer lateness feeds the
  margin.
- **A spiral under CPU shortage.** Lateness raised the headroom, which shrank batches from 17 rows to
  9, which raised the CPU time per request. The headroom is now capped while the host is contended.
- **The margin cannot replace priority.** With the adaptive margin at its 45 ms limit, 1,000 boxes
  at normal priority still had tens of thousands of late requests. See
  [serving-request-path.md](serving-request-path.md).

The margin is cheap in compute and dear in refusals: going from 20 to 30 ms on real surging boxes
raised refusals from 0.08% to 0.22%.

## The onset of an overload, again

The independent promise check (seed 27419, on a busy host) found two late requests on a box that had restarted into an overload
0.3 s earlier. No single stall explained them. Its replies showed a chain of small batches, and we reproduced that in virtual
time by ending every batch a few milliseconds late. There were two causes. The estimate of the gap between batches moved a tenth
of the way per batch. And the lagging rates still gave priority to tasks that were part of the burst, which exempted them from
batch-size protection.

Late requests in 200 bursts of 400-1,000 requests/s over three tasks, on a new box or after 2 s at 260/s, by the mean delay:

| Change | New: 3 ms | 5 ms | 7 ms | After 2 s: 3 ms | 5 ms | 7 ms |
| --- | --- | --- | --- | --- | --- | --- |
| None | 161 | 2,421 | 4,896 | 480 | 2,280 | 4,375 |
| Charge the gap to the batch that is being opened | 173 | 2,462 | 5,109 | 484 | 2,311 | 4,296 |
| The estimate rises half of the way | 0 | 100 | 360 | 137 | 922 | 2,216 |
| The estimate rises at once | 0 | 0 | 55 | 84 | 626 | 1,636 |
| The first and the third, and the gap in a rebuilt plan too | 0 | 0 | 34 | 24 | 354 | 1,511 |
| No exemption in a burst | 1 | 817 | 2,987 | 8 | 792 | 3,052 |
| Rises at once; no exemption in a burst until the rates show it (360962b) | 0 | 0 | 31 | 0 | 158 | 940 |
| **Rises at once up to a batch's overhead; only tasks in the burst lose the exemption** | 0 | 0 | 149 | 0 | 158 | 1,203 |

Ending the exemption in every burst raised a small task's refusals in a steady overload by two others from 0.5% to 2.6%. 360962b
avoided that, but a review showed that it refused 30% of the small tasks' requests in the first second of one task's overload,
against 3.8% before. Judging a task by its rows since the last estimate gives 4.5%. On a native device, 360962b also answered 1-3%
less near the peak, since each stall became a charge on every planned batch; the limit of one overhead is 0.2 ms there.

The limit gives back part of the gain where the delay exceeds the overhead of 5.7 ms. In the review's bursts with a delay of 8 ms,
a new box had 2,730 late requests at first, 29 with 360962b and 417 now. The native device was not timed again with the limit.

A warm box whose batches suddenly end 5 ms late can still be late, because it has admitted the chain before it sees the first gap.

## Lazy against greedy batching

| Offered, requests/s | Refused: lazy, greedy | Median latency: lazy, greedy | Leftover units/s: lazy, greedy |
| --- | --- | --- | --- |
| 20 | 0, 0 | 9 ms, 9 ms | 291, 291 |
| 262 | 0.04%, 0.01% | 81 ms, 40 ms | **53**, 1 |
| 292 | 0.65%, 0.58% | 62 ms, 59 ms | 3, 0 |
| 262, in clumps of 3 | 1.21%, 1.20% | 51 ms, 50 ms | 23, 22 |
| 462, in clumps of 3 | 31.5%, 31.4% | 94 ms, 94 ms | 0, 0 |

These are 600 s of virtual time at 350 units/s with no drift, from `python -m benchmarks.serving.scheduler`.
The lightest task, at 4 requests/s, had no refusal in any row.
