# A drift on boxes with few labels and idle compute

## The problem
A quiet box gets a label of the drifted task every 3 s, and used 2% of its idle compute. Each box has
18 labels at the first commit and 40 more a round. Figures are from the loop of
[local-optimizer.md](local-optimizer.md), with quiet boxes: the mean drifted error of 12 runs.

## What each part gains
20 boxes, commits 1 to 3. The columns are the convnet and the perceptron on both data sets.

| | Mean | Convnet, synthetic | Convnet, Fashion | Perceptron, synthetic | Perceptron, Fashion |
| --- | --- | --- | --- | --- | --- |
| `fedavg-adam`, 20 epochs | 34.2 | 25.6 | 47.8 | 34.1 | 29.5 |
| 1.6 epochs | 34.2 | 25.2 | 46.7 | 33.8 | 31.2 |
| with restyling | 33.3 | 24.9 | 43.4 | 34.3 | 30.5 |
| with 36 more epochs | 29.6 | 20.2 | 33.9 | 36.8 | 27.7 |
| **with both** | 26.2 | 19.1 | 27.9 | 32.6 | 25.2 |

More epochs alone harm the perceptron on synthetic data, where a box memorises its few examples'
noise. Restyling repairs that: the box's older examples still have valid labels, and the few new
inputs are enough to estimate each value's mean and the contrast. It gains nothing in a surge, where
it fades out by itself. Twenty minutes of history in place of three gain another 1.4.

Keeping a drifted task's examples past the two-minute window gains 0.4 at the third commit. With 400
idle units a second and a surge's labels, 1.6, 5 and 40 epochs gave 20.0, 18.5 and 18.9: at 40 the
round's steps ran out on its first labels. So more than 40 labels share the extra epochs.

Restyling assumes that the labels still mean the same. When the error rises and the inputs' mean has
not moved by more than sampling explains, the old examples are left out.

## Tried and dropped
10 boxes, commits 1 and 2, 30 epochs. The reference scores 35.2.

| Idea | Error | Note |
| --- | --- | --- |
| Gaussian noise, 0.5 / 1 standard deviation | 35.9 / 37.8 | |
| Mixup | 39.3 | the loss never falls, so the steps stay long |
| Adding the difference of two unlabelled inputs | 39.6 | it carries class signal |
| Shifts by one pixel | -0.3 | on an earlier base; not safe for every task |
| Replacing 30% of the values from another input | +6.1 | on an earlier base |
| Pseudo-labels on unlabelled inputs, aligned to the class mix | 40.2 | 44.0 with an averaged teacher |
| Noise along the directions whose variance grew | 39.4 | |
| Restyling with that noise added | 30.3 to 37.3 | best on Fashion-MNIST, but up to 19 points worse on synthetic data, whose signal has the largest variance |
| The same with its statistics from unlabelled inputs | -2.1 | against the same from labelled ones |
| **Restyling by mean and contrast alone** | 30.5 | |
| Matching the old model's features on restyled rows | +0.9 | |

The unlabelled 95% helped only to estimate a map that the simple one matches without them. Using
them would also put twenty times as many frames through the trainer.

## A flaw in the sampler
Taking the least used examples goes wrong with many epochs: a new example has 30 uses to catch up, so
the newest few fill every batch. After three uses, examples are now drawn at random. That gains `dpp`
0.2, and `fedavg-adam` 2.5, so the baselines were measured again.

## In the simulator
`drift_only` with 200 boxes and the perceptron, on seeds 101 to 103, which nothing was tuned on.
The drifted error after one and two commits:

| | Synthetic | Fashion-MNIST |
| --- | --- | --- |
| The first optimiser and one model, from the same version 1 | 29.3, 21.4 | 34.5, 25.1 |
| The present optimiser and variants, at 1.6 epochs | 29.9, 18.3 | 37.9, 22.2 |
| **With extra epochs and restyling** | 25.2, 18.6 | 29.0, 19.1 |
| `oracle` | 13.6, 10.6 | 17.7, 15.0 |

The goal was to close half of the gap after two commits. It is 59% on Fashion-MNIST, and **26% on
synthetic data**, where the idle compute helps only the first commit.

## What is left
The average of models that each fit 60 examples stays far from a model fitted to all of them. A
stronger spectral step gains the perceptron up to 3 and costs the convnet as much, and 40 boxes in
place of 10 gain 2.
