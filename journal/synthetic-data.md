# Synthetic scenes and drifts

## The problem

Every learning result depends on the data, so the generator had to be fixed before any policy was
tuned. The requirements:

1. Random features must not solve it, or head-only training would win for free.
2. Some drifts must need the backbone.
3. A trained model must stay short of perfect.
4. At severity 1 an unadapted model is near chance, and a retrained one recovers.
5. Drifts must also apply to a user's images.
6. A cold demo may spend about 20 s on data and version 1.

The generator was adjusted only against these, with central training as the probe. No federated
policy had been run on it when it was frozen. `benchmarks/policies/data_properties.py` repeats the
probe, and [the data's guide](../src/mirabel/harness/data/README.md#drifts) has its current output.

## Design

Counting bright blobs is a linear problem: sum the pixels. So each object is randomly brighter or
darker than the background, and a model must learn a pair of detectors per position. Least squares
on random features then has 45-58% error, where chance is 80-83%.

Every shape is a sum of rectangles, and a rectangle is the outer product of two profiles, so a batch
is one matrix product: 81,000 images take 2 s. Data and version 1 for the demo take 9 s on one core.

A drift adds patterns from a subspace of 8 to 20 dimensions, with new strengths in each image. The
old features mix them with the signal, so new heads cannot remove them, while the first layer can
learn to project them out. Adding white noise would have destroyed the information instead, and a
fixed offset alone is mostly cured by new biases.

## What was tried

Errors are per cent, for stop crowding / door counting / road hazards.

| step | finding | change |
| --- | --- | --- |
| First draft | In the pictures, rain and crowd hid the scene from the eye too | Moving patterns cut by about 40% |
| Crowd sizes 0, 2, 5, 8, 12, everything visible | Version 1 had 1 / 4 / 1, too close to perfect. At severity 0.3, night already gave 61 / 65 / 24, so most of the severity range meant nothing | Sizes 0, 3, 6, 9, 12 with a deviation of 0.7; 2.5% of people and 6% of hazards are not drawn. Weaker fixed patterns |
| Patterns scaled to the data's standard deviation | Synthetic data met the requirements. On Fashion-MNIST, severity 1 gave only 42-69 on ten classes (chance is 90) | |
| Contrast reduced to a deviation of 0.1 | Fashion-MNIST 46-69. A model on high-contrast data has wide margins | |
| Contrast reduced by the square of that ratio, and geometrically in severity | Fashion-MNIST 67-84, and retraining recovers to 16-17. Synthetic unchanged | Frozen |

## What remains short

- "Near chance" is loosest for road hazards under rain (63, chance 83) and for Fashion-MNIST under
  crowd (67, chance 90).
- We first believed that version 1's 17% on stop crowding was the floor that hidden people impose.
  It is not: the oracle reaches about 8%. Version 1 is limited by its 1,200 steps. So on synthetic
  data even a surge without drift leaves something to learn, and the excess over the oracle includes
  that.
- A labelled pool has at most 65,536 images, while a surge at 1,000 boxes brings 2.7 million labels.
  Boxes therefore share images, and the oracle sees each several times. The 5% of requests that are
  labelled can be scored on an image that was trained on; the others never are.

## Changes since the freeze

None.

## Error rates by drift, with the present version 1

Error rates of the reference model at severity 1, in per cent for the three tasks. Chance is
80 / 80 / 83 on synthetic data and 90 / 60 / 70 on Fashion-MNIST. "Random features" and "new heads"
fit only the heads, on an untrained backbone and on version 1's.

| data | drift | random features | version 1 | new heads | whole model retrained |
| --- | --- | --- | --- | --- | --- |
| synthetic | none | 53 / 58 / 45 | 10 / 6 / 6 | 10 / 5 / 6 | 9 / 5 / 6 |
| synthetic | rain | 60 / 65 / 63 | 72 / 79 / 55 | 54 / 60 / 33 | 17 / 8 / 6 |
| synthetic | night | 56 / 62 / 58 | 79 / 80 / 75 | 52 / 54 / 20 | 13 / 10 / 6 |
| synthetic | crowd | 57 / 66 / 61 | 76 / 79 / 72 | 57 / 63 / 36 | 14 / 14 / 6 |
| Fashion-MNIST | none | 23 / 19 / 13 | 12 / 9 / 6 | 12 / 9 / 6 | 12 / 8 / 6 |
| Fashion-MNIST | rain | 45 / 32 / 28 | 80 / 58 / 70 | 51 / 32 / 32 | 18 / 14 / 10 |
| Fashion-MNIST | night | 34 / 29 / 19 | 86 / 68 / 79 | 29 / 22 / 17 | 16 / 12 / 8 |
| Fashion-MNIST | crowd | 40 / 28 / 26 | 68 / 48 / 54 | 38 / 27 / 24 | 17 / 13 / 8 |

```sh
python benchmarks/policies/data_properties.py [--dataset fashion-mnist.npz]
```
