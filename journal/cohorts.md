# A cohort trains each model

**Problem.** Every box uploaded in every round, at 30 ms of the replicas' CPU time each. A model of that design put the limit at 7,400 boxes. At 100,000 it
needed 17.7 s to plan a round, and a manifest had 15 MB. But a few hundred updates make as good a step as thousands.

## How many

A study's simulation sampled on the updates' actual scores, with every box surging into a drift. Added points of bad answers, by seed:

| Change | Points |
| --- | --- |
| 100 of 300 boxes | +0.3, +0.2 |
| 32 of 300 | +1.8 |
| 8 of 32 | +5.3 |
| The commit takes 10 s, not 0.5 | +2.7, +2.2 |

With ResNet-18's scales, cohorts of 3, 8 and 32 left 39.0, 35.3 and 33.9% wrong, and 100 gained another 0.4. So a slow commit costs ten times what a cohort of 100 does, and 300 leaves a margin.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Whom to invite | Uniformly: a stadium's 300 buses among 50,000 would send two updates. By actual score: all must train first, and most work is discarded | By expected score, weighted by the inverse probability. Groups are apart by variant, alarm and labels, so a small one is never sampled |
| Who draws | The gateway, for each report; or the box, from published thresholds | The box. The directive is then the same for all, a box with a new alarm starts without a round trip, and the closer needs no record of invitations. A box already claims its own counts |
| When the probability changes | Never after the first draw: 15,000 boxes that alarm within one tick would all be invited before any threshold exists. Only upwards: a cohort of 12 had 16 to 20 members, and one of 60 had 72 to 82 | Either way, but only by over a factor of 1.25; with 1.5, all boxes could lag together by that much. The draw stays fixed for the round, so the last probability is the true one |
| Labels of a box that waits | Full weight: a box's chance then grows as it waits, and its long-run share follows the square root of its rate, which skews a round to quiet buses. A quarter for each round: surging boxes had 81.1% of the weight for 84.3% of the requests | All are kept for training, with a tenth of their weight for each round |

The tenth is not stored, so a box that restarted after 20 rounds of waiting was drawn for one round's labels and then claimed 21 times as many. A sampled update now always claims only what the draw weighed.

The threshold needs only counts of boxes by group and weight, in buckets of a quarter octave, which gateways can add.

One case is worse than before: a second, small drift that begins together with a large one shares its group until the large one has a variant, and may be founded a round later.

## Measured

`python -m benchmarks.rounds.cohorts`, in the simulator, one run of six minutes each. Every commit was on time.

| Case | Boxes | Cohort | Updates in the last round | Bad answers with the cohort, and with all | Surging boxes' weight less their requests, in points, in full rounds |
| --- | --- | --- | --- | --- | --- |
| `congested` | 1,000 | 300 | 569 for two models, against 900 | 20.17%, 20.19% | -0.9, against +0.2 |
| `wide_drift` | 300 | 100 | 100 | 21.42%, 21.12% | All surge |
| `congested_surge`, seed 2 | 200 | 60 | 65 | 9.71%, 9.72% | +5.1 to +9.1, against +6.7 to +8.0 |
| `stale_reports` | 100 | 30 | 32 | 6.04%, 6.02% | +0.4 to +3.3, against +2.2 to +8.1 |

The last three use a cohort smaller than the default, which adds noise, to save simulation time. Where all boxes share one model, surging ones get more than their requests with or without sampling,
since their task has the higher weight. A score of requests alone took the excess from 5.3-6.1 points to between -2.7 and 0.2, with equal bad answers (40 boxes, one seed).
But `uneven_labels` then had 20.57% against 20.22% (20 boxes, one seed), and an excess for the busiest task is what the controller asks for, so the task weights stayed at first. With stale reports the task weights varied by the same 1.58 in both runs. With 24 real boxes and a cohort of 8, five rounds counted 6 to 8 updates.

### A surge was counted twice

The target was a share within 5 points. The trial above had removed the task weights from the variants' scores too, although the excess arises only where surging and quiet boxes share the stable model.
Now only boxes with no drift are weighted by requests alone. They still train with the task weights. Simulated, for seeds 1 to 3:

| | With the task weights | Requests alone |
| --- | --- | --- |
| `congested_surge`, 30 boxes: excess over nine rounds, points | +6.0 to +8.1 | -1.3 to +0.2 |
| Its bad answers, % | 10.10, 9.52, 10.01 | 10.10, 9.48, 10.13 |
| Bad answers of `uneven_labels`, 20 boxes, % | 20.14, 16.16, 16.60 | 19.80, 15.87, 17.27 |

The means differ by 0.03 and 0.01 point, so the earlier loss of 0.35 on one seed may have been noise.

## Late updates are dropped

The study found that a late update applied unchanged repeats a correction (41.9% wrong, against 38.3% if dropped), and that subtracting the step which it missed gained 0.3 to 0.7 over dropping.
A second study, on six boxes with ResNet-18, had 39.0 and 46.1% wrong in snow and infrared with such updates, against 35.6 and 39.8% without.
Since then, a dropped update's labels count in its box's next one, and rounds wait for slow uploads. [The subtraction](alternatives/late_subtraction.py) was therefore compared again, with 20 simulated boxes,
six of which drift. Bad answers in percent, for seeds 1 to 3:

| Drifted boxes' uplinks | Dropped | Subtracted, in place of the next update |
| --- | --- | --- |
| Half at 20 kbit/s | 27.4, 19.9, 23.9 | 29.2, 20.2, 26.2 |
| All at 25 kbit/s | 32.8, 26.7, 32.3 | 31.5, 26.7, 29.9 |

It loses where a step was missed, and gains only where the round was skipped, so that there is nothing to subtract. The means differ by 0.1 point.
Using it only when the next update is late too, with no cost in bandwidth, gained 0.0 in four runs, 0.1 and 1.0.

Dropping stays. Subtraction would also need a second round in an update's key, the old version's weights on the closer, and a rule for an update whose variant did not exist yet.
