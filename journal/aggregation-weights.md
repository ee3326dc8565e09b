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
