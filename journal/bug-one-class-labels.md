# Labels of one class collapsed a public variant

**Found by** an independent test of models and learning (a model).

**Symptom.** At dusk, three boxes labelled frames of one class. A fourth joined their variant, and was right on 12% where version 1 had 70%.

**Cause.** Every step moved the model toward the box's class mix. Batch statistics of one class also remove what tells the classes apart, and reweighting the frames cannot supply an absent class.
No gate data describes a drift, so the close could not see the loss.

**Fix.** The pointer gives boxes the gate's class mix, and the loss allows for the box's own by Bayes' rule ([the algorithm](../src/mirabel/learning/README.md#the-boxs-class-mix)).
Batch statistics need the gate's classes. A whole model's step is shortened if its labels cover few classes, or number under 16 in the round.

**Results.** Right answers in per cent on frames of all classes, after three offline rounds of three boxes with 100 labels each, from one run. "Shapes" is a network of 1.2 million parameters on six synthetic
classes. ResNet-18 is timm/resnet18.a1_in1k in INT8, with a head fitted on CIFAR-10 at 64 px.

| Model | The boxes' labels | Version 1 | 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| Shapes, scales | One class | 91.7 | 59.2 | 96.2 |
| | Two classes | 91.7 | 33.2 | 97.8 |
| | 90% one class | 92.8 | 89.8, then 98.4 | 97.6 |
| | All classes, at night | 45.0 | 97.0 | 97.1 |
| Shapes, whole | One class | 91.7 | 16.9 | 91.7 |
| | Two classes | 91.7 | 85.5 | 97.4 |
| | 90% one class, after one round | 92.8 | 83.5 | 92.9 |
| | All classes, at night | 45.0 | 96.9 | 96.2 |
| ResNet-18, scales | One class | 67.8 | 10.2 | 70.4 |
| | 90% one class | 69.0 | 45.5, then 64.9 | 69.2 |
| | All classes, at night | 31.3 | 60.0 | 60.9 |

These precede the last rule of [alignment in a crowd](bug-crowd-alignment.md). The gains with one class were alignment's, which that rule now withholds.
The whole model's rows of two and of all classes also precede the shortening.

**What failed.**

- A small gradient for an absent class is no safer than a large one, since Adam scales it up. It must be zero, and a step with no error is skipped.
- The mix of a few labels is mostly chance, so it is shrunk toward the gate's. Then one or two labels are not corrected at all: on three boxes they took the whole model from 67% to 54%, and six mixed labels to 45%.
  Only the close knows the total, so it shortens that step, which gave 69 to 72%.
- With 90% of one class, the whole model still lost 2 points by overfitting ten labels. Scaling the errors changed nothing, since its epochs converge anyway. Scaling the update did.
- Estimating the mix for every batch took a small model's step from 0.9 ms to over 1.2. An estimate now serves for several.
- Correcting only below a coverage of 70 or 55% was no better on three new seeds of `stadium_exit`.

**Tests.** `tests/learning/test_class_prior.py`, for every kind of task.

**Cost.** A variant no longer gains from its boxes' own class mix. With 20 simulated boxes, `stadium_exit` has 0.4 point more bad answers over seeds 811 to 814 (1.2 more to 0.2 fewer),
`drift_only` 0.4 more on one seed, and `ordinary_day` 0.1 fewer. With 200 labels, the eight drifts of `benchmarks/photographs/unlabelled.py` end at 46.9% wrong against 46.8%, with a weak version 1 of two epochs
on 40,000 frames (55.5% frozen); water droplets lost 2.6. That run also precedes that rule. A directive has up to 64 more bytes a task, before their encoding. A drift that only shows as errors on one class is not learned until other classes have labels.

An independent test (a model) then gave three real boxes with ResNet-18 four or five uneven classes of ten, and labels on 60% of their frames. From 10 to 75 s after a tilt, they gained 16 points on version 1, against 40
with 0.5.0 (two runs each). Under sodium light they gained 11 against 26 (one run). On frames of all classes, their variants then gained 9 and 15 points, where those of 0.5.0 lost 4 and 2.
With the same five classes on all three boxes, 33% and 42% of the answers were right 40 to 60 s after the tilt, against 83% with 0.5.0 and about 31% with version 1.

**Winning it back.** For a whole model, see [the first steps](first-steps-of-a-drift.md). For scales, 32 frames that lack classes no longer wait a round. We also tried to give them batch statistics again, under the prior.
Three boxes with the same classes trained the pretrained ResNet-18 on CIFAR-10 at 64 px, in float32, for 10 and then 20 steps. Each cell is the per cent wrong on their classes / on all ten, from one run with 400 frames.

| | A tilt, five classes | Night, five | Dusk, three |
| --- | --- | --- | --- |
| Version 1 | 46 / 45 | 54 / 62 | 32 / 34 |
| A fit that waits a round | unchanged, then 37 / 43 | unchanged, then 37 / 40 | unchanged, then 27 / 34 |
| **A fit at once** | 46 / 45, then 44 / 42 | 48 / 57, then 40 / 39 | 31 / 34, then 22 / 32 |
| The same, 1.4 times as long | 42 / 44, then 40 / 42 | 46 / 56, then 37 / 45 | 31 / 35, then 22 / 34 |
| Batch statistics | 36 / **62**, then 34 / 58 | 44 / 60, then 35 / 54 | 29 / 37, then 26 / 38 |
| Those in the first 15 layers only | 36 / **66**, then 32 / 63 | 44 / 63, then 35 / 60 | 18 / 38, then 17 / 44 |

Whatever gains much more on the boxes' own classes loses the others, although those get no gradient. So that part of 0.5.0's speed is not available to a variant that other buses join. With so few steps, starting at once
gains only in the first round; a small network with 100 steps goes from 56% wrong to none in it.
