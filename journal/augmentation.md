# Augmenting version 1

## The problem

A drift took the fine-tuned ResNet-18 from 15% wrong to 50 or 80%, and nothing helped until a round had committed. A model's prototype had continued its
training for 800 steps with random colour, blur and noise. That gained 10 points on eight drifts written blind, 48.3 to 38.4, and cost nothing undrifted.

## The transforms

There are eight: channel mixing, tone, a veil, a sparse kernel, smooth noise, sensor noise, speckles and shading. The scale of each field is drawn for each axis, so
it may be blotches or streaks. They take 0.3 ms for a frame of 96 px. We knew the harness's drifts when we wrote them, so those are no fair test.

Flips and crops were left out. They change a label that names a side, a position or a count, and no drift of light needs them.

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

## In `fit`

`fit` cannot know what a label means, and a task may be the colour of a signal, or whether it is night. A list of safe tasks would be a guess, and an option would
leave a wrong default. So `fit` trains as before, continues with augmentation, and keeps the result unless a task loses over a point on the gate's rows. That doubles
its training time. Noise in a small gate can discard a good result, which only gives the earlier behaviour.

The built-in perceptron is left out, so its published figures stand. So are heads on a fixed backbone; neither was measured. `fit`'s gain was checked only on the
small network of its tests.
