# Variants inside a version

## The problem

With one model, the undrifted boxes lost up to 10.6 points in a round of `stadium_exit`, two drifts
on one task fought over the same weights, and one box of eight with wrong labels took most of the
average. A prototype showed that a few models in one version fix all three. It had one failure in 26
runs: a drifted box went back to the stable model and trained it, and quiet boxes lost 8 points.
[docs/variants.md](../docs/variants.md) describes the result.

Figures are from the simulator on seeds 1 to 3, with 30 to 60 boxes and one run each. Under 0.3 point
of bad answers is noise. The local optimiser changed during this work, so only figures in one table
or sentence are comparable.

## Detection

The prototype ran one CUSUM, for a rise of 30 points. We run two, for 15 and 40, so that a surging box
also sees a mild drift. Our first level absorbed labels only when the score was zero, as the
prototype's did. A unit test showed that this traps a box whose class mix is hard: the level is too
low, so the score never returns to zero, so the level is never corrected. In 2,000 trials with a prior
of 10%:

| level absorbs labels at a score of | margin | lasting false alarm at a true 20%, 30% | labels to detect 25%, 35%, 60% |
| --- | --- | --- | --- |
| 0 | 1 s.e. | 12%, 68% | 50, 20, 7 |
| 0 | 2 s.e. | 1.2%, 12% | 112, 32, 9 |
| **at most 2** | **1 s.e.** | 0.4%, 2.5% | 132, 31, 8 |
| at most 2 | 2 s.e. | 0%, 0% | never, 62, 10 |

That in turn let a box that starts inside a drift take it for its class mix, so the level is capped
20 points above the offered error rate. Declaring a drift to the learner at a score of 4 in place of 6
gained nothing on `drift_only` (10.53 against 10.54, and 9.21 against 9.19).

## The prototype's failure

A box now returns only when a CUSUM says that the stable model is back at its old level. Beating the
variant is not enough. The stable model also no longer weights by errors, so a drifted box that has
not alarmed yet has an ordinary weight.

## Grouping from sketches

The prototype compared whole updates, which the leader does not hold. A count sketch in each novel
update's summary keeps planning a pure function of summaries.

**Which parameters.** We first sketched the whole update. That worked with the old optimiser and not
with the new one. The ratio of the cosine between the two best halves to that within them, for 20
boxes with two drifts and for 10 with one:

| case | whole update: two, one | first layer: two, one |
| --- | --- | --- |
| perceptron, synthetic, two tilts | 0.78, 0.89 | 0.16, 0.81 |
| perceptron, synthetic, two drifts, class skew 0.3 | 0.32, 0.43 | 0.05, 0.64 |
| perceptron, Fashion-MNIST, two drifts | 0.46, 0.73 | 0.12, 0.83 |
| convnet, synthetic, two tilts | 0.62, 0.88 | 0.15, 0.78 |
| convnet, Fashion-MNIST, two drifts | 0.58, 0.81 | 0.48, 0.82 |

**How long.** The perceptron's first-layer cosines for two tilts are only 0.06 within and 0.01
between. With 1,021 buckets they were not split in one run (22.9% bad answers), and with 4,093 they
were (19.2%).

**Pool by default.** Our first rule set apart every update that did not clearly agree with others. At
a budget of 245, where a box takes ten steps, twelve boxes founded four variants of one box each, and
eight updates were rejected. Now only evidence separates boxes, and short updates have no say. For the
same reason an outlier leaves only if its alarm is weak or on other tasks, and a few boxes leave a
variant only if they are 30 points worse than its others.

**Not solved.** Two drifts on boxes that take under 20 steps share a variant, and a variant is never
split later unless boxes alarm on it.

## Joining

A paired test at 1.7 standard errors kept quiet drifted boxes on the stable model for a round or more,
with 9 wrong answers against the variant's 4. After an alarm, 30% fewer is now enough: `drift_only`
went from 9.62, 9.19 and 10.54 to 9.55, 9.11 and 10.50. With two drifts that start 260 s apart, that
put some boxes on the wrong variant (19.96%). A second trial two versions later fixed it (18.68%).

Trials use 0/1 errors and not the prototype's log loss. The served model's errors are then free, and
the rule works for counts and multi-label tasks.

Boxes that met one drift in turn each founded a private variant, which the next could not see. The
close now averages a newcomer into a private variant whose difference from the stable model has the
same direction. With three boxes that drift a round apart, bad answers went from 16.1% to 15.2% with
the perceptron, and stayed at 14.3% with the convnet.

## The other tasks of a drifted box

No quiet box defends those tasks in a variant. Refitting their heads on the gate's data costs the
boxes nothing. Worst loss against `frozen` in any round of `stadium_exit`, synthetic, seeds 1 and 3:

| | with replay | without |
| --- | --- | --- |
| no refit | 2.4, 2.8 | 4.0, 1.4 |
| **refit** | 1.3, 0.6 | 1.7, 0.9 |

It let the optimiser cut replay, which gains 0.6 point there. With 20% wrong labels every task looked
drifted against the gate's clean data, the refit was off, and the loss was 14.3. Comparing with the
stable boxes' reported error too brought it to 5.3 (one model: 10.9). We judged the refit on the
perceptron alone, which was a mistake: with the PyTorch models the held-out losses are 4 points and
more, because their features change more than a linear head can undo.

## The stable model's step

Bad answers on `surge_only`, seed 1:

| | weak version 1 | synthetic | Fashion-MNIST |
| --- | --- | --- | --- |
| `frozen` | 14.2 | 9.6 | 12.5 |
| one model | 13.7 | 9.8 | 12.2 |
| tight gate, whole step | 13.4 | 9.7 | 12.2 |
| **tight gate, 0.4 of the step** | 13.3 | 9.4 | 11.9 |

We expected the short step to slow a weak version 1. It did not.

## Where one model is as good or better

| workload, seed 1 | variants | one model | undrifted boxes' worst loss |
| --- | --- | --- | --- |
| severity 0.3, which no box detects | 10.7 | 10.6 | 1.5, 3.1 |
| the whole fleet drifts slowly to severity 0.5 | 11.8 | 10.9 | none are undrifted |
| class mixes that move, skew 0.3, synthetic | 19.8 | 19.6 | 0.5, 4.9 |
| the same, Fashion-MNIST | 22.6 | 24.4 | 0.2, 5.8 |
| 20% wrong labels | 24.3 | 25.0 | 0.8, 11.6 |

Variants are the default because they are never far behind, and they protect the undrifted boxes.
