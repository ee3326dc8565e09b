# The optimiser on the box

## The problem
A surging box has about 55 units a second, which is under 200 steps a round, so the limit is progress
per sequential step. The first optimiser whitened dense layers' inputs at a fixed rate. It won on the
reference perceptron, and lost to FedAvg on any PyTorch model, whose layers got plain SGD. A
prototype with a loss budget fixed the convnet, but lost on a well-trained perceptron. We wanted one
code path with nothing to tune.

Figures are the mean error on drifted inputs over the first three commits, in a loop with 12 or 16
surging boxes, no serving and priced steps. Each is the mean of 12 runs: the perceptron and the
example convnet, synthetic data and Fashion-MNIST, and seeds 1 to 3, each with another drift.
Differences under 0.3 are noise. "Side" is the worst loss of another task on those boxes, before the
coordinators refit its head. About 600 settings were run, half of them in random searches that moved
15 to 28 constants at once and were read by regression.

## Each ingredient by itself
The final optimiser with one ingredient removed and nothing retuned; 16 boxes, two draws of labels.

| Removed | Error | Change | Side |
| --- | --- | --- | --- |
| Nothing | 17.4 | | 3.5 |
| Everything: `fedavg-adam` at 0.0005 | 27.9 | +10.5 | 7.7 |
| Everything: SGD at 0.05 | 32.8 | +15.4 | 18.5 |
| Shrinking the top input directions | 21.8 | +4.4 | 8.8 |
| Shares by multiply-adds to the power 1.4 (equal shares) | 19.7 | +2.4 | 2.2 |
| A budget that follows the error (a constant one) | 18.1 | +0.8 | 3.8 |
| Extrapolation of the trajectory | 18.1 | +0.7 | 2.5 |
| Shortening the step of a batch with a large gradient | 17.8 | +0.5 | 4.7 |
| Centring | 17.8 | +0.4 | 3.8 |
| Refreshing the covariance when the inputs change | 17.7 | +0.3 | 3.5 |
| The temperature of 2 | 17.6 | +0.3 | 4.3 |
| Bounding each row's step by its leverage | 17.6 | +0.2 | 3.6 |
| The server's spectral step | 17.6 | +0.2 | 3.0 |
| The trust region | 17.4 | 0.0 | 3.4 |
| Replay | 17.3 | -0.1 | 4.6 |
| Half the budget / twice the budget | 18.4 / 17.8 | +1.0 / +0.5 | 2.6 / 6.8 |

The last five ingredients are at the noise here, and each stays for a reason. The temperature gains
0.65 on the perceptron with synthetic data and lowers the side loss. The spectral step gains 0.45 on
the perceptron and nothing on the convnet. Replay lowers the side loss. The leverage and the trust
region bound a step in cases that this loop does not contain.

## The step's length
The prototype's budget was `1.2 * sqrt(loss)`, with shares proportional to multiply-adds. On a
well-trained perceptron its steps were too short: 25.3 at a factor of 1 and 21.5 at 4, while the
convnet's side loss went from 3 to 13. Three changes gave one setting for both.

- **The budget is nearly proportional to the error** (power 0.9), which makes this Polyak's step. The
  perceptron recovers slowly and keeps long steps; the convnet recovers at once and gets short ones.
  In the searches a higher power left the drifted error alone and lowered the side loss by 1 to 2.
  The error is half the absolute gradient of the logits. It is bounded and exists for every task kind.
- **Shares favour the largest layer.** Going from power 1 to 2 gained 2.2 on the perceptron with
  synthetic data, and cost the convnet 0.7.
- **The bias gets almost no rate of its own.** A leverage of 1, 0.3, 0.05 and 0.01 gave 23.5, 19.8, 18.4
  and 18.1.

Measuring the curvature was the other candidate. It was not built: half and twice the budget are now
within a point on both models, and a probe costs a forward pass.

**Polyak's step diverges when the gradient is small and the loss is not.** The tuning loop never showed
it. A test that trains five small modules from random weights did: single steps changed a layer by
up to 33 times its norm, and a convnet ended 40% wrong. Useful steps change a layer by 1% to 5%. A
limit of 3.5% made a partly frozen convnet too slow (42% to 69% wrong), 10% fixed all five, and 15%
also suited an 8x8 problem. On that problem rank 16 removed the class signal from a 32-wide layer
(47% wrong after a commit, against 11% for SGD), so the rank is at most an eighth of the width.

## Layers without inputs
A matrix that no hook describes is whitened by the rows of its own gradient. With the hooks switched
off, the convnet scores 20.9, against 16.9 with them, 34.1 with a normalised gradient alone and 29.3
with Adam.

A pretrained ResNet-18 at 56x56 was not tuned on. Error after one and two commits, 4 boxes, one run:

| Trained | Defaults | A quarter of the budget | Adam |
| --- | --- | --- | --- |
| Everything | 45, 27 | 58, 34 | 54, 36 (the best of five settings) |
| All but the last stage | 40, 26 | 57, 34 | 57, 38 (one setting) |
| The last two stages | 45, 28 | 55, 36 | 63, 45 (one setting) |
| The heads | 47, 39 | 51, 40 | 75, 55 (one setting) |

On real native boxes (`benchmarks/training/pretrained_drift.toml`) the error after two commits was
35.7, 25.6 and 33.0 on three seeds. The better of two Adam settings on each seed had 47.4, 25.9 and 40.3.

## The price of a step
The first optimiser took 61% more time than SGD and was charged 9%. Its multiply-adds were counted
correctly, but the time is in about 100 NumPy calls and an eigendecomposition. A step now reports
multiply-adds, element-wise results (8 each) and calls (130,000 each), and costs the list price times
its total over SGD's. That matches the perceptron. On the convnet, whose times vary widely, it
undercharges whitening and Adam alike, by about 14% of a step. Free steps would gain the perceptron 1.3, so the step was made cheaper:

- The covariance is refreshed at intervals that grow with the time since the inputs changed.
- A change is detected by the batch's median leverage. By the mean, one replayed row set it off, and
  a step cost 46 units in place of 39.
- The products of two different rows are left out of the predicted decrease, at no loss.
- Updating layers with small shares at every fourth step saved 4 more units and gained 0.1. Dropped.

## Outlying inputs
One frame of -9999 among unit-scale inputs kept accuracy at 25% to 52% for 26 versions: the covariance
decayed by a constant factor, and an energy of 1e8 took thousands of steps to leave. Now the old
estimate keeps at most 16 times the new rows' energy, and means over steps use a window. That was
not enough for a minute of such frames, because replay favours old examples. So the store also drops
rows that are 100 times the median of the newest.

## Tried and dropped
| Idea | Change | Note |
| --- | --- | --- |
| Equalising the output units, which the first optimiser did | 0.0 | removed |
| Whitening the output gradients, rank 8 / 16 | +0.3 / +1.6 | |
| Amplifying the directions that the weights already read | +2.9 to +5.4 | |
| Rank 8 / 32 / 64 uncharged | +1.0 / +0.4 / 0.0 | 64 is against 16 uncharged |
| Adding the log of the box's class counts to the logits | -0.7 | the fleet would unlearn a real imbalance, and never learn a new one |
| A fitted offset per box, uploaded with the update | -0.1 | safe, and no gain |
| Distilling replayed rows' logits / features | +0.5 / +1.2 | side -0.5 / -1.6; refitting the heads does more |
| Normalising each row by its own gradient | +0.3 | |
| A budget that falls / rises within the round | +0.1 / +0.5 | |
| Correcting the bias after the spectral step | 0.0 | |
| Restarting the statistics at the drift | +0.3 | |
| Batches of 4 / 6 / 24 | +0.2 / +0.1 / +2.5 | |

The first optimiser's search also rejected local momentum (0 to +0.4), label smoothing (+9), weight
decay (+0.1 to +2.3), preferring wrongly answered examples (+0.3), removing the drift's mean in closed
form (uneven) and aligning the covariances (mostly worse than no training). Taking the least used
examples gained 1.4 over drawing with replacement.

## What is left
The first commit comes after 50 s of drift, in which a box with the perceptron completes 70 steps.
Its error is then about 24% against the oracle's 12% on synthetic data. Four times as many boxes gain
1.3 over the three commits, and every variation above ended within a point of the same figure.

## Later changes
**The spectral step and the temperature were removed**, as noise by the first table. The temperature
also made served probabilities overconfident. That table was misleading for it: in `two_drifts` (20
boxes, the perceptron, seeds 1 to 3) it is worth 1.2 points, and the spectral step 0.3.

| Training loss | Bad answers |
| --- | --- |
| A temperature of 2 | 19.3 |
| None | 20.5 |
| None, with a learning rate of 45 | 21.3 |
| Rows weighted by `(1 - sum(p^2) + c) ^ -0.5`, which stays calibrated; `c` = 0.05 or 0.01 | 20.6, 20.5 |

It stays out. Serving cannot undo it, since version 1 is trained without it and rounds move between the
two, and a probability that a client can set a threshold on is worth more.

**A layer that started near zero could not leave it**, because the trust region is a fraction of its norm:
an adapter moved by 0.001 against its neighbour's 7. At exactly zero the first step had no limit, and a
kernel moved by 134. A backbone layer now counts as having a norm of at least 0.3 per output. Those two
move by 4.6 and 3.4.

**The three head fitters stay apart.** One fits labels offline with the task's loss, one distils logits in
ten lines of ridge regression, and one is recursive and bounded per label. A shared solver would replace
only the ten lines.

## The second search
**Where the excess is.** With the perceptron on synthetic `stadium_exit`, it is 4.8 points. The time
before the first commit and refusals add under 0.1 each, since the oracle has them too. The round after
the first commit adds about 1.4, the next 1.0, and the rest 2.2. In `storm`, refusals add 0.6.

The loop now has 12 boxes and seeds 1 to 4. Its boxes surge, have uneven compute as in `storm`, or are
quiet. The perceptron's drifted error over three commits, synthetic / Fashion-MNIST:

| | Surge | Uneven compute | Quiet |
| --- | --- | --- | --- |
| **The default** | 18.9 / 17.8 | 13.2 / 15.0 | 33.2 / 25.4 |
| Without [re-centring](recentering.md) | 22.2 / 18.4 | 15.0 / 15.1 | 33.7 / 26.2 |
| Without amplification, at the old extrapolation of 1 | 19.3 / 18.3 | 15.0 / 16.4 | 35.0 / 26.1 |
| Without [weights by steps](aggregation-weights.md#boxes-with-few-steps-again) | 19.0 / 17.7 | 14.6 / 16.2 | 33.2 / 25.3 |

**Amplification.** We fitted a gain for each band of input directions of the averaged update, with the
labels of the drift. The strongest directions took 0 to 1, and the weak ones 1 to 6. Each box now
lengthens the weak part by 1.8, for no bytes. It gained nothing on kernels. The stable model's step
went from 0.4 to 0.25 to offset it: -0.06 point on `ordinary_day`, and no change on `surge_only`.

Three constants changed, each worth under half a point in random searches. The old covariance keeps
at most the new rows' energy, where it kept 16 times that. The bias's leverage is 0.03, and the rank is
at most a quarter of the width.

**The temperature stays out.** At 1.4 it gained the perceptron 0.4 and the PyTorch models nothing, and
took confidence from 1.4 points below accuracy to 3.1 above. With the changes above, the perceptron's
confidence in a surge stays 1 to 2 points below its accuracy. On quiet boxes it is 4 to 13 points
above, with or without them.

| Tried and dropped, on the perceptron in a surge | Change |
| --- | --- |
| Preconditioning the first layer's outputs by `W'W` | -1.8 synthetic, +0.5 Fashion-MNIST; no gain on six other drifts |
| Shrinking deeper layers' top output directions; dividing by each input's variance | 0.0; -0.1 |
| The spectral step, relative to the fifth singular value | -0.7, but +0.9 on the PyTorch models |
| The box's class mix in the logits; a class-balanced loss | +0.3; -0.1 |
| A pull toward the base; weight decay; decay of the heads | +0.3; +1.7; +0.7 |
| Preferring wrongly answered examples | +0.6, and -0.1 with uneven compute |
| Not training the clean cameras' tasks | -0.3, but `dusk` had 0.6 to 1.5 points more bad answers |
| A budget that falls within the round | -0.1 |
| A learning rate of 34 | better over three commits, and +0.5 against 24 over five |

**In the simulator most of the gain does not appear.** Bad answers with commits every two minutes,
on the tuning seeds 1 to 4, with 40 boxes for the perceptron and 24 otherwise. "After" includes the
changes to variants of the same release.

| | Before | After | Ratio before | After |
| --- | --- | --- | --- | --- |
| `stadium_exit`, perceptron | 16.6 / 19.3 | 16.4 / 19.0 | 1.8 / 1.9 | 1.9 / 2.1 |
| `storm`, perceptron | 19.1 / 23.6 | 17.6 / 22.8 | 1.5 / 1.6 | 2.4 / 1.8 |
| `stadium_exit`, convnet | 14.4 / 22.6 | 14.2 / 22.1 | | |
| `storm`, convnet | 17.1 / 24.3 | 17.4 / 24.0 | | |
| `stadium_exit`, residual net | 15.7 / 24.4 | 15.6 / 23.9 | | |
| `storm`, residual net | 18.6 / 26.5 | 19.2 / 27.0 | | |

The goal of 2.5 is missed, and the residual net is worse on `storm`. We did not find out why, nor why
the loop overstates the gain in a surge. Two losses are known. A box that serves two models has a
quarter fewer steps. And the average's class offsets are wrong: refitting them on drifted data, which
the coordinators do not have, would gain about 1 point in a surge and up to 6 on quiet boxes.

## The measured price

| Over SGD, 8 rows | Perceptron: time | charged | Convnet: time | charged |
| --- | --- | --- | --- | --- |
| `dpp` | +32% to +36% | +43% | +3% to +14% | +11% |
| Adam | +128% to +135% | +50% | +4% to +13% | +6% |

These are three runs of `benchmarks/training/step_cost.py` on one core of a shared Intel Xeon, where an
SGD step takes 1.2 ms and 4.2 ms.
