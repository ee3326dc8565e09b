# The optimiser on the box

## The problem
A surging box has about 55 units a second, which is some 130 steps of 16 samples in a round. With
tuned SGD and FedAvg, the error on drifted traffic after one, two and five commits was 40%, 34% and
25%, where the oracle had 12%, 8% and 8%. More boxes did not help (`stadium_exit` seed 2: 25.7% bad
answers with 100 boxes, 25.9% with 300). So the limit is progress per sequential step, not noise.

Figures are from the simulator on the tuning seeds, 1 to 3, unless they say "prototype". That was a
NumPy script with 10 to 24 surging boxes and no serving, whose figure is the mean error on drifted
data over the first commits. Differences under 0.3 point are within the noise of one run.
[learning-ablation.md](learning-ablation.md) has each final ingredient by itself.

## Whitening the inputs of each layer
A drift adds a large mean and a few high-variance patterns to the input. Those few eigenvalues set
the stable learning rate for all directions. Prototype, on the scenes as they were before the freeze:

| Optimiser, each at its best rate | Error |
| --- | --- |
| SGD | 24.8 |
| Top 32 input directions whitened | 16.6 |
| Also the top 16 directions of the output gradients | 20.2 |

A full inverse was never run: applying it takes 1.8 forward passes per sample, on top of the 3 that
training costs. Higher ranks gained nothing. Rank 48 was 1 point worse than 24 on `stadium_exit`,
partly through its price, and 10 to 24 were equal. Rank 16 costs about 3 units on a 38-unit step.

What it took to make it work in the product:

- **Scale by the residual energy, not the total.** With the total, steps on Fashion-MNIST's faint
  drifted images were far too short: 23.4% on `stadium_exit`, against 23.6% for FedAvg. With the
  residual, and no other retuning per data set, one rate suits both (19.1% with the server step).
- **Bound each row's step by its leverage.** A rare task's rows lie outside the estimate, so they
  took huge steps and cost that task 14 points in the prototype. Giving replayed rows three times the
  weight in the estimate cut that to 3.5. With the bound, that weight no longer mattered and was removed.
- **Weight refreshes by rows.** The first version decayed the estimate by a constant per refresh and
  compared leverage with its in-sample value. With small batches it skipped seven rounds in a row at
  the gate. The likely cause is a loop of ever more refreshes on ever fewer rows; it did not recur
  after both were changed.
- **Clip the predicted loss decrease**, 0.7 nats. At 4, with a higher rate, cold tasks lost up to 4 points.

## Extrapolating the trajectory
A server learning rate above 1 overshoots the directions that have converged, above all the mean
shift in the first round. Adding the second half of the box's own trajectory once more, at server
rate 1, took the prototype from 17.7 (rate 1.5) and 15.2 (rate 1) to 12.6. The product uses the
distance from the mean iterate instead, because a box does not know how many steps it will get and
must be able to checkpoint at any time. It matters most when steps are few: on `drift_only`, the error
after the first commit is 52% with it and 71% without.

## Sampling and replay
Taking the least used examples, in place of drawing with replacement, was worth 1.4 in the prototype.
The baselines have it too. Without replay the undrifted boxes lose 8.4 points, and the gate skips
rounds. Fractions from 0.1 to 0.4 moved the fleet's rate by under 0.7 point.

## Tried and dropped
| Idea | Result |
| --- | --- |
| Prefer examples that serving got wrong | 20.7 to 21.0 over five scenarios; the first commit was 3 points worse |
| Distil replayed examples from the served probabilities | 16.32 without, 16.30 with |
| Remove the drift's mean in closed form, with no gradient | 72 to 71, 66 to 39 and 72 to 61 on three drifts; too uneven, so it was not combined with training |
| Align the new covariance with the old (CORAL) | mostly worse than no training, and 1 to 67 points lost on old data |
| Slow the units that old tasks use (diagonal Fisher) | prototype: cold tasks 14 to 5 for 0.8 more error; not needed after the leverage bound |
| Local momentum, 0.6 or 0.85 | equal, or 0.4 worse, for 2 MB more |
| Adjust logits by the box's class mix | no change |
| Label smoothing | prototype: 17.7 to 26.5 |
| A higher rate for the first layer | up to 0.5 worse |
| Weight decay of 5% to 30% a round | 0.1 to 2.3 worse |

Closed-form heads were not built. New heads on version 1's features leave 50-60% error on two of the
three tasks ([docs/datasets.md](../docs/datasets.md)), and refitting the logits of each committed model
gained at most 3 points even with the test labels. Serving therefore keeps no features.

## What is left
After five commits the drifted error is 15%, against the oracle's 8%. The oracle takes 3,000
sequential Adam steps a round. Nothing here substitutes for those, and every variant above ended
within about a point of the same figure.
