# A smaller model for surges

**Problem.** A box that is offered more than it can compute refuses the excess, and a refusal is a bad answer. One core of an AMD EPYC peaks at
415 GMAC/s in INT8, and 250 frames/s of ResNet-18 at 224 px need 453, so no runtime can serve that there. A cheaper model could answer in its place.

These are a model's measurements of 0.4.0 on a busy shared host, with [these scripts](alternatives/surge_model). Each error is from one training run, on 3,000 mosaics of 96 px.

## Options

Per cent wrong; the full model has 14.7. The last column fine-tunes all kernels on the training set, and the one before uses only the gate's frames.

| Model | Speed | As it is | New scales and heads | Fine-tuned |
| --- | --- | --- | --- | --- |
| Input of 80 px | 1.26 | 30.6 | 24.1 | |
| Input of 64 px | 1.98 | 57.7 | 38.2 | 21.7 |
| An exit after stage 3 | 1.3, estimated | | 25.9 | |
| Two blocks skipped | 1.29 | 38.6 | 21.5 | |
| **Four skipped: ResNet-10** | 1.78 | 74.4 | 33.2 | **16.0** |
| ResNet-10 at 64 px | 3.69 | | 52.8 | 25.7 |
| Half the width | 2.55 | | | 28.0 |

The comparison with 14.7 flatters the last column: as much further training took the full model to 12.1. So ResNet-10 costs about 4 points.

| Bad answers, computed with no overhead, at a load of | 1.5 | 2 | 4 |
| --- | --- | --- | --- |
| Refuse the excess | 43.1 | 57.4 | 78.7 |
| Cheaper models as they are | 41.7 | 56.3 | 78.1 |
| With new scales and heads | 27.1 | 36.3 | 56.5 |
| ResNet-10, fine-tuned | 15.7 | 25.2 | 62.6 |

A real server on one core, offered 1,400 tensors/s, gave 72% bad answers with ResNet-18 and 34% with ResNet-10 (medians of six runs of 2 s).
In a drift, a correction of the full model did not transfer to an input of 64 px: 63.4% wrong, against 67.5% with none, and 51.4% when trained at that size.

## Why it is not built

- The large gain needs the user's training set, so the coordinators cannot derive the second model.
- It would need its own gate, INT8 ranges and variants, and each answer would have to name it.
- With 720p JPEG frames at 96 px, decoding limits the gain to an estimated 1.2 times.
- A box then hardly scaled with its cores. [Workers](one-worker-per-core.md) came first, since they change no answer.

A fleet can still serve the smaller model all the time. Switching between the two was never prototyped.
