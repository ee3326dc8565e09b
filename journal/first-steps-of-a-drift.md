# The first steps of a drift

## The problem
The [class prior](bug-one-class-labels.md) [raised the bad answers](cost-of-0.6.0.md#the-bad-answers) of `uneven_surges` by 1 to 3 points, and the
[first repaired model](where-the-time-goes.md) was weak. A surging box takes about 4, 7, 12, 24 and 42 steps in its early rounds. The optimiser had been tuned on rounds of 70 or more.

**The limit** is the device: a step costs about 40 units, and serving leaves 42 a second. So only what each step achieves can change.

## Method
A loop ran the product's learner and weighting on the perceptron, with those step counts, for 5 to 12 boxes with Dirichlet class mixes.
A figure is the drifted task's error in per cent, over the time that each early version is served.
Each is the mean of three to six cases, and about half a point is noise. "New" boxes have had labels for at most 25 s, and "old" ones for two minutes.

## Which part was the class mix

| | New boxes: their own mix | Equal classes | Old boxes: their own mix | Equal classes |
| --- | --- | --- | --- | --- |
| No prior, as in 0.5.0 | 25.1 | 26.1 | 30.0 | 31.4 |
| The prior | 26.8 | 27.0 | 32.4 | 32.6 |
| The prior, with the boxes' exact mean mix applied to the answers | 26.2 | | 31.0 | |

We had blamed the mix. But the prior was also worse on equal classes, so **about half of the loss was slower learning.** Its cause was the shortening of an update whose
labels cover few classes. That is meant for a model that is mostly right, and ordinary uneven mixes set it off.

A committed mix for each variant would gain 0.6 to 1.4 points in a variant of under a dozen boxes, and less as more boxes' mixes cancel. It would cost each bus that joins with other classes,
and needs class counts in every update. It was not built, and the shared model stays neutral.

## Each change's gain
Each row adds to the one above it.

| | New boxes | Old boxes | Fashion-MNIST | Very uneven mixes (alpha 0.25) |
| --- | --- | --- | --- | --- |
| 0.5.0's loss | 25.1 | 30.0 | 21.5 | 38.1 |
| The prior | 26.8 | 32.4 | 22.2 | 51.1 |
| The shortening ends as the error nears 25% | 25.8 | 31.6 | 21.9 | 43.7 |
| A dense bias's leverage rises with the squared error | 24.4 | 31.5 | | |
| A rank of 12, which makes a step 5% cheaper | 23.2 | 32.9 | 21.1 | 37.4 |
| No restyled rows while undrawn labels fill a batch | 23.4 | 31.8 | 20.9 | 37.5 |
| **A rank of 16** | **23.7** | **30.7** | **20.6** | **37.9** |

A centred step leaves each unit's mean output alone, and a drift has moved it. [Re-centring](recentering.md) repairs that, but needs four earlier labels of the task, which a new box lacks.
The bias's leverage took new boxes' first model from 48% wrong to 42%.

The simulator's `uneven_surges` with 30 boxes, on seeds 4, 5 and 6. Seed 4's data had been among the loop's.

| | Bad answers, % | Of the surging tasks, in the first 60 s |
| --- | --- | --- |
| 0.5.0 | 35.6; 32.9; 35.4 | 55.7; 49.9; 55.3 |
| The prior | 37.4; 33.1; 36.9 | 57.7; 51.8; 56.5 |
| These changes | 34.3; 31.9; 34.7 | 53.4; 49.5; 53.2 |
| **And [no updates of zeros](bug-first-update-is-zero.md)** | **33.6; 31.5; 34.7** | **52.1; 48.3; 53.2** |

On 75 real boxes and three cores, with one run each. "Now" includes other changes to the server, the agent and the trainer.

| Seeds 7; 8 | Bad answers, % | Of the first surge, in its first 60 s | Withheld, % |
| --- | --- | --- | --- |
| 0.5.0 | 37.9; 30.3 | 55.3; 49.2 | 0.2; 0.4 |
| The prior | 38.0 | 57.7 | 0.1 |
| Now, before the last change | 34.4 | 51.0 | 0.2 |
| **Now** | **33.3; 30.2** | **50.1; 48.0** | 0.1; 1.6 |

The last row had 81 and 6 late requests of 760,000, and the others none. Tests shared the cores for a part of its first run. On seed 7, the first model went from 64% wrong to 55%.

**Long drifts on few boxes gain nothing,** and still lack their class mix. These simulations also precede the last change, except the first three seeds of `stadium_exit`.

| Bad answers, % | 0.5.0 | The prior | Now |
| --- | --- | --- | --- |
| `stadium_exit`, 12 boxes, seeds 1 to 4 | 19.9; 15.3; 18.8; 20.1 | 19.4; 16.9; 18.5; 20.3 | 18.9; 16.4; 19.2; 21.1 |
| `drift_only`, 12 boxes, seed 4 | 10.1 | 10.2 | 10.2 |
| `ordinary_day`, 8 boxes, seed 4 | 17.7 | 17.8 | 17.8 |

## Why the first model was weak
Three causes were measured on few boxes. Their shares in the run of 6,000 are unknown.

- **Half of the first updates were [zeros](bug-first-update-is-zero.md).** The fewer labels a first round has, the more often that happened.
- **Steps.** With about 12, 8 and 5 steps, the first model errs 40, 47 and 52%. A shorter round, or a trainer that waits for a core, loses them.
- **An update that the agent recovers** from a late trainer is neither extrapolated nor amplified. With only such updates, the first model errs 52% against 47%, and the second 40% against 34%.
  Lengthening them by 1.5 made the first worse (55%), since it also lengthens the re-centring. On 75 real boxes, no update of the first four rounds was recovered.

## What failed

| Tried | Result |
| --- | --- |
| The square root of the prior's ratios | 0.5 to 0.8 better, but it teaches a part of the mix again |
| Re-centring on one or two earlier rows, or on other tasks' rows | No gain: the shift is within their noise. With a looser test, one simulation of three lost 1.5 points |
| Re-centring on the gate's mean input | 2.7 better on new boxes by itself, and 0.9 beside the other changes. It needs a new field in every pointer |
| A longer step, extrapolation or server rate, or a wider trust region | Each gains up to 0.8 alone. In 38 random combinations with the other changes, each lost, and the other tasks' error rose |
| Less damping of the top directions while the error is high | 0.3 or less |
| Batches of 5 or 12 | 1.2 worse; no change |
| A rank of 40 | 4 worse |

## What is left
A first update's weight still follows only the few labels that it uses up, so equal boxes get uneven weights.

Fitting the average's class offsets on drifted data would gain 1.5 to 3 points more, and the coordinators have no such data. The example convnet's first model is no better than before, at about 70% wrong.
