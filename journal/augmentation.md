# Augmenting version 1

## The problem

A drift took the fine-tuned ResNet-18 from 15% wrong to 50 or 80%, and nothing helped until a round had committed. A model's prototype had continued its
training for 800 steps with random colour, blur and noise. That gained 10 points on eight drifts written blind, 48.3 to 38.4, and cost nothing undrifted.

## The transforms

There are eight: channel mixing, tone, a veil, a sparse kernel, smooth noise, sensor noise, speckles and shading. The scale of each field is drawn for each axis, so
it may be blotches or streaks. They take 0.3 ms for a frame of 96 px. We knew the harness's drifts when we wrote them, so those are no fair test.

Flips and crops are left out. They change a label that names a side, a position or a count, and no drift of light needs them.

## How much, and for how long

Wrong answers in INT8, in per cent, in one run each:

| Epochs | Frames augmented | Undrifted | Night | Infrared | Moiré |
| --- | --- | --- | --- | --- | --- |
| 1 | None | 14.5 | 72.9 | 66.9 | 77.8 |
| 1 | 75% | 17.5 | 31.8 | 37.9 | 63.3 |
| **2** | **60%** | **12.0** | 25.8 | 31.7 | 56.7 |

We expected augmentation to be free, as in the prototype. At equal steps it cost 3 points undrifted, which every quiet bus would pay, and gained about 17 on
26 drifts. So the example trains twice as long. That model is better everywhere, but **two epochs without augmentation were not run**, so the cost at that length
is unknown, and part of the last row's gain is the second epoch's. On twelve held-out drifts it has 29.8% against 51.9%.

## A wider set

An independent tester's drifts gained little from that model, so the eight transforms became fifteen families: any tone curve, with steps or falling; any colour matrix;
periodic patterns; compression; lower resolution; small warps; reflections. We wrote 24 more drifts, which makes 48, tuned on every second one, and held out the rest.
One author wrote both, so even those are no blind test. First we continued the two-epoch model for 40,000 frames in four ways (bfloat16, 500 test frames, one run each):

| Continued with | Undrifted | 24 drifts, frozen | Aligned |
| --- | --- | --- | --- |
| Nothing | 12.5 | 35.2 | 28.5 |
| The eight transforms | 12.7 | 34.7 | 28.2 |
| The fifteen | 13.8 | 31.5 | 27.5 |
| The fifteen, with 2.1 an image for 1.4 | 13.7 | 31.7 | 27.3 |
| **The fifteen, and two batches in three are groups that share one change** | 13.6 | 33.7 | 27.3, or 27.0 at a higher strength |

We expected the wider set to be the large gain. It is 3 points frozen, but under 1 once aligned: alignment repairs the same drifts. A group that shares a change is normalised by its own
statistics, as an aligned model is. We chose it because it tolerates a stronger alignment, and gained on every drift at the old strength, where the third row lost up to 1.3. It costs 2 points while frozen.

Patterns inside the families still left 45% wrong, so the model was short of training. The default is now six epochs. A step has four groups in four threads, and a 3x3 convolution
on a map of 6x6 or less is one matrix product: 275 frames a second on four busy cores, against 228 without that product and about 160 before. That run took 38 minutes.

| On the 24 held-out drifts, in INT8 | Undrifted | Frozen | Aligned |
| --- | --- | --- | --- |
| One epoch without augmentation | 14.5 | 55.5 | |
| Two epochs, eight transforms | 12.0 | 32.5 | 28.8 |
| **Six epochs, fifteen families, groups** | **11.3** | **27.2** | **23.6** |

The last row also has the [stronger alignment](alignment.md#stronger-and-shorter). Six epochs of the eight transforms, or of none, were not run, so the families' own share of the 5 points is unknown.

## Geometry and obstructions

Eight drifts were then written blind. The design closed 81% of their gap, but only 60 to 71% for a tilt, droplets and a reflection, where alignment gains little and [gradient steps](alignment.md#gradient-steps-after-the-alignment) no more.
Earlier drifts of those kinds had been hard too. We added projections, warps by rows or regions, shapes in front of the scene and random non-linear filters, and apply 15% of all changes to some regions only.
We knew the eight's names and results, but not their code, and trained one model: six epochs again, in 51 minutes on four busy cores. Wrong answers in INT8, frozen and aligned, one run each:

| | Undrifted | The 24 | Six new tuning drifts | The eight | The eight, with 6,000 labels |
| --- | --- | --- | --- | --- | --- |
| Fifteen families | 11.3 | 27.2, 23.6 | 35.4, 33.5 | 29.8, 25.4 | 19.2 |
| **Eighteen** | 11.8 | 26.9, 23.6 | 32.4, 31.4 | 28.1, not run | 18.9 |
| And a [shorter step](alignment.md#a-shorter-step) | | 26.9, 23.8 | | 28.1, 24.6 | |

We expected two points, and got under one. At equal epochs it is mostly a trade: cracks, droplets, rolling shutter and tilt gain 4 to 9 points, and inversion, posterisation and night gain lose nearly 4.
We kept it because the gains are on the worst drifts. The loss of 0.5 undrifted is about one standard error. More epochs were not run.

The 24 with fifteen families:

| Drift | Frozen, without augmentation | Frozen | No label | 6,000 labels |
| --- | --- | --- | --- | --- |
| rain | 62.1 | 24.5 | 22.8 | 17.3 |
| blur | 63.7 | 20.6 | 18.9 | 16.2 |
| snow | 48.4 | 24.5 | 22.3 | 19.5 |
| interference | 62.6 | 22.7 | 19.4 | 15.8 |
| swapped channels | 29.0 | 19.9 | 20.1 | 13.4 |
| deep night | 80.9 | 33.6 | 26.9 | 17.7 |
| motion | 55.6 | 23.3 | 18.8 | 14.9 |
| banding | 34.5 | 16.0 | 15.4 | 14.8 |
| dead pixels | 79.5 | 22.2 | 21.6 | 20.9 |
| scratches | 42.3 | 21.0 | 19.1 | 14.9 |
| overexposure | 47.9 | 31.2 | 30.9 | 26.8 |
| reflection | 65.1 | 39.1 | 35.7 | 27.6 |
| negative | 44.2 | 31.2 | 31.2 | 17.7 |
| posterisation | 57.9 | 30.4 | 29.7 | 24.2 |
| interlacing | 74.7 | 36.2 | 21.8 | 15.8 |
| mud | 56.4 | 43.8 | 39.2 | 27.4 |
| raw sensor | 70.9 | 23.3 | 17.8 | 13.7 |
| false colour | 74.9 | 40.3 | 29.6 | 20.7 |
| zoom blur | 55.2 | 25.7 | 22.9 | 16.7 |
| packet loss | 28.2 | 17.9 | 17.3 | 15.6 |
| letterbox | 28.2 | 21.6 | 19.8 | 15.1 |
| sandstorm | 76.9 | 35.7 | 22.5 | 18.2 |
| shimmer | 50.0 | 21.8 | 20.1 | 18.3 |
| denoising | 43.9 | 26.9 | 21.5 | 16.9 |
| **Mean** | 55.5 | 27.2 | **23.6** | 18.3 |

## A version 1 of two epochs

On an AMD EPYC virtual machine with no matrix unit for bfloat16, a training frame took 21 ms of a core, so six epochs would have taken 75 minutes on four. Later experiments there use `--epochs 2`, which took 25.
That model errs on about 18% of undrifted frames and 37.1% on the eight blind drifts, against 11.8% and 28.1% for six epochs (other seeds). So the eighteen families need the six, and its figures compare only with each other.

## In `fit`

`fit` cannot know what a label means, and a task may be the colour of a signal, or whether it is night. A list of safe tasks would be a guess, and an option would
leave a wrong default. So `fit` trains as before, continues with augmentation, and keeps the result unless a task loses over a point on the gate's rows. That doubles
its training time. Noise in a small gate can discard a good result, which only gives the earlier behaviour.

The built-in perceptron is left out, so its published figures stand. So are heads on a fixed backbone; neither was measured. `fit`'s gain was checked only on the
small network of its tests.
