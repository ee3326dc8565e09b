# How much each update counts

All figures are from the simulator with 100 boxes, on seeds 1 to 3.

## Within a task
| Score | `drift_only` | Drifted error after one commit |
| --- | --- | --- |
| Labels (FedAvg) | 15.8% | 69% |
| Labels times the error rate | 14.8% | 49% |
| Labels times the squared error rate | 14.6% | 39% |

The last two rows are from an earlier variant; the final one has 14.8% and 52%. Version 1 is wrong on
17% of this task's undrifted inputs, so by wrong answers alone the boxes without the drift hold a third
of the weight.

## Boxes with labels but no compute
In `storm` and `budget_280`, printing each round's weights showed boxes with one step holding 20-36%
of the average, because they had as many labels as anyone. Multiplying the score by the share of the
labels trained on took Fashion-MNIST `storm` from 23.2% to 21.8% and `budget_280` from 42.6% to 40.3%
(50 boxes). The square root of that share does as well, and keeps more weight on the surging boxes.
Raising the server's rate when steps are few made both 1 to 2 points worse.

## Across tasks
The surging boxes' share of the average must be at least their share of the requests less 10 points.
Their worst round in `storm`, seed 3, relative to their requests:

| A task's share of the backbone | Points |
| --- | --- |
| Its task weight | -34 |
| Its weight times its total score | -21 |
| Its weight times its labels | -13 |
| The same, with the square root above | -8 |

The first rule, which was the design's, also missed on `stadium_exit` (-12). Once the drift is learnt,
the floor of the task weights hands a third of the backbone to tasks with a tenth of the requests.
The first two rows also differ in optimiser settings. Half of the surging boxes in `storm` complete no
step and upload nothing, so the margin there is small. At 300 boxes it is -7, and it was -14 while
overloaded boxes batched greedily. If more margin is needed, squaring the tasks' label totals gave -2
at the same bad-answer rate (16.9% against 17.0%), in that one run.

## Boxes with nothing to teach
The first rule was that a box with no wrong answer does not upload. In a six-box test, the boxes that
the model served perfectly then had no weight, three others with 2% error moved it freely, and the
drifted accuracy went 99%, 100%, 21%. Such a box now uploads its counts with a delta of zeros, which
is under 1 kB and dilutes the others. With the bundled data nearly every box has a wrong answer in
every round, so this saves no bytes there.

## Clipping
A box with a receipt must be counted, so outliers are clipped and never rejected. A weighted median
alone fails when the faulty boxes are the surging ones, which hold most of the weight; hence the second
bound on the plain median. The scores are clipped, not the counts: a false error rate of 100%
multiplies a score by 30.

## With variants

The sections above describe 0.1.0. Once drifted boxes train their own [variant](variants.md), most of
that weighting has nothing left to do.

- **The squared error** only separated drifted boxes from quiet ones, and it rewarded a box with wrong
  labels. It remains for `variants.enabled = false` alone.
- **Weights for each head** are gone, without a measurement of their own: the boxes of one variant have
  alike task mixes. One score per update makes the running sums exact with one vector per group.
- **The discount for untrained labels** is gone. Removing it changed the bad-answer rate by +0.35,
  +0.14, +0.12, -0.08 and -0.13 on `storm`, and by +0.15, -0.15 and -0.44 on `budget_245`: 0.0 on average.
- **The label rate** is new. A box's score is its requests, weighted by the task weights. Boxes with no drift [later lost that factor](cohorts.md#a-surge-was-counted-twice).

On `uneven_labels` with 30 boxes, the task weights gained 1.2 and 1.6 points with variants (synthetic
seed 1, Fashion-MNIST seed 2), and 1.3 and 0.9 with one model. A prototype had 4 to 9. A likely reason
is that the new optimiser does not stop after 1.6 passes over a drifted task's few labels, whatever
the weights; we did not isolate it.

### One box

Clipping to a percentile fails in a small fleet, where the percentile is the faulty box or zero. A
score is now also limited to twice the next largest, a norm to three times the next largest, and a
sole update to a quarter of the model's norm. We first blamed a refused step on any update with 30% of
it, which named an honest box in a real fleet with three on the stable model. It must now also be twice
the next.

### Boxes with few steps, again

An overloaded box now reserves compute for about 10 steps a round, beside boxes with 100, so the
discount for untrained labels is back. With uneven compute, the drifted error over three commits was
19.5 with equal weights, 17.1 by the square root of the steps, and 16.5 by the steps. With the final
optimiser the gain is 1.3. It applies only within a variant, so it cannot move the stable model toward
quiet boxes. Weighting by steps made every baseline worse, so they do not use it.

The surging boxes' missing weight in `storm` had another cause: a box stopped reserving five minutes
after its alarm. It now reserves for as long as it serves a variant. Over 24 runs, the worst round went
from 86 points below their share of the requests to 9.
