# The task weight controller

## The problem

Demand reports arrive about 10 s late. A controller that reacts to reported queues sees the effect
of its own decision only after that delay, so it overshoots. The goal at 1,000 boxes: a total
variation of at most 0.1 a minute under steady demand, and settling within 30 s of a surge's start,
of which staleness alone takes up to 14.

## Options

We recorded the 73,773 reports of one simulated `stale_reports` run (1,000 boxes, seed 1, `frozen`,
so that error rates are constant) and replayed them through each variant. The first settling time
is for a surge that starts from ordinary traffic. The second is for the moment when one surge ends
and another starts, the harder case. Each row changes one thing from the first.

| variant | variation per minute | settling, s |
| --- | --- | --- |
| **coordinator's queues, V = 1 s, windows 1 s and 20 s, with backlog** | **0.014** | **17, 26** |
| max-weight on queues that the boxes report | 0.94 | never |
| without the backlog term | 0.016 | 19, 28 |
| V = 0.25 s | 0.027 | 14, 24 |
| V = 0.5 s | 0.020 | 15, 25 |
| V = 2 s | 0.009 | 22, 31 |
| V = 4 s | 0.006 | 34, 44 |
| V = 10 s | 0.014 (still moving) | 65, 83 |
| error window 8 s | 0.028 | 17, 26 |
| windows 3 s and 15 s (our first guess) | 0.016 | 19, 29 |

V = 2 s misses the settling goal, and V = 1 s leaves 4 s of slack with a seventh of the allowed
variation. Rates need almost no smoothing, since each already averages a report interval. The noise
is in the error rates, so their window is the long one.

The backlog term gains 2 s. That is less a faster signal than a larger one: a lazily batching box
holds about 0.1 s of requests, so its demand counts about 1.6 times and the step is steeper. It moves
the steady weight of the surging task from 0.70 to 0.72. Boxes receive the offered rate without it,
because they divide by that rate to normalise their label counts.

## Small fleets

With 20 boxes a 20 s window holds about 80 labels of a cold task. Letting the window grow until it
holds 300 lowers the variation from 0.089 to 0.073. At 100 boxes (0.045) it changes nothing.

## Reboots and dead boxes

A new boot id only sets a baseline, and the box's previous rate is held meanwhile. We considered
ignoring every report from a superseded boot. But ids are random, so a replica that hears the new
boot first and a delayed old report second would then ignore the live box. A new baseline on every
change costs at most a report interval or two.

Boxes are kept in the order in which they were last heard, and sums are updated by differences, so
both a report (6 µs) and expiry are amortised O(1).

## A change of leader

The simulator first restarted the controller from the last manifest's weights. With `frozen`, whose
manifests record uniform weights, they jumped to a third for 10 s and the variation was 0.12; with
any policy, a manifest's weights are up to two rounds old. The replicas do better: all of them run
the controller, and one that starts takes the leader's current weights. The simulator now does the
latter. On a real cluster (12 boxes, reports 10 s stale, the leader killed 80 s into a surge), the
surging task's weight stayed between 0.77 and 0.78 across the change.

## Measured stability

![Task weights over time: the controller on the left, naive max-weight on the right](../docs/images/stale-reports.png)

`stale_reports` with `dpp` on 200 simulated boxes, seed 201. Demand surges on one task and then
moves to another.

| reports | controller | variation per minute | settling | late or lost |
| --- | --- | --- | --- | --- |
| 10 s stale | drift-plus-penalty | 0.034 | 20 s, 28 s | 0 |
| 10 s stale | the same without backlog | 0.038 | 20 s, 28 s | - |
| 10 s stale | naive max-weight | 0.939 | never, never | - |
| 30 s stale | drift-plus-penalty | 0.032 | 42 s, 52 s | 0 |
| 30 s stale | the same without backlog | 0.040 | 42 s, 53 s | - |
| 30 s stale | naive max-weight | 0.352 | never, never | - |
| 10 s stale, 2 leader changes | drift-plus-penalty | 0.037 | 20 s, 27 s | 0 |

Variation is half the L1 change of the weights, from 90 s after a surge starts until it ends.
Settling is the time from each of the two surges' starts until every weight stays within 0.05 of its
mean over that period. Max-weight and the variant without backlog are replayed on the same reports.
For max-weight, each box's wrong answers fill its queues and the share granted drains them. A
simulated new leader starts with no demand estimate, which is the worst case.

```sh
python benchmarks/policies/stale_reports.py --boxes 200 --seed 201 --output-dir stale-reports
```
