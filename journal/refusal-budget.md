# Buying training time with refusals

[short-memory.md](short-memory.md) replaces the learning curve and the reservation that are described here.

## Problem

Lazy batching could refuse only 0.1 point more than greedy batching. On a device of 280 or 315 units/s
a surging box then kept almost nothing for training, and lost to a static split. Waiting always costs
1-2 points whether or not there is anything to learn.

## Counting extra refusals

A second scheduler on the same arrivals would be exact, and would double the scheduler's time in the
simulator. The core instead counts the refusals that follow a wait. Points, for a box that always waits:

| Load at 350 units/s | True | Up to the wait's duration | Up to twice that (chosen) |
| --- | --- | --- | --- |
| 292/s | 0.8-1.1 | 0.3-0.6 | 0.6-0.7 |
| 342/s | 1.3-1.4 | not comparable | 2.4 |
| 262/s, clumps of 3 | 2.1-2.5 | 1.8 | 2.3 |
| 462/s, clumps of 10 | 7.5 | not comparable | 15.8 |

## The allowance

One box, 252 requests/s for 600 s, with an error that rises from 10% to 50% and stays there. Each cell is
the extra refusals over greedy batching in points, and the leftover units/s.

| Budget | No drift | Allowance 1% | **1.5%** | 2% | 1.5% with `reserve_training` |
| --- | --- | --- | --- | --- | --- |
| 245 | 0.06, 0.1 | 0.75, 3.0 | 0.99, 4.1 | 1.00, 4.1 | 1.27, 3.8 |
| 280 | 0.03, 0.2 | 0.93, 4.9 | 1.27, 6.4 | 1.70, 8.4 | 1.15, 4.7 |
| 315 | 0.05, 3.7 | 0.39, 22 | 0.38, 22 | 0.40, 24 | 0.80, 23 |
| 350 | 0.02, 59 | 0.03, 56 | 0.03, 59 | 0.03, 61 | 0.21, 56 |

2% breaks the limit of 1.5 points at 280. Over only 150 s, that box refuses 1.9 points more with 1% or 2%,
since the allowance may be spent early.

`reserve_training` frees no more compute in total. It spends the allowance sooner, while most answers are
wrong anyway. A prototype gained 2-3 points of bad answers from that at 245 and nothing at 315. It is off
because it refuses requests that the box could answer. At first every reserved row counted as extra, and on
an overloaded box it left 1.0 unit/s against 3.0 without it: most such rows only replace other
refusals. A reserved row now counts only if it left idle time.

Waiting applies to a drift of any task, because it refuses nothing on purpose. The yield per refusal is a
constant, and the box does not know when the round ends; neither was tried otherwise.

## Cost

Admission now depends on labels, so the simulator cannot cache serving across policies. It spends about
5 µs on a request of a surging box and 19 µs on one of a quiet box.

## An overloaded box

**Problem.** At 450 requests/s on 350 units/s, 3 and 7 of 12 drifted boxes made the first two commits, and the error fell from 64% to 47%.
At 250/s it fell to 23%. The fixed reservation existed already.

A trace of one simulated box showed why. The reservation left it 3.6 to 5.5 units/s, and a drift's first steps cost 50 to 95 units,
since they refresh the whitening. That is one step in the first early round and one or two in the second, against 20 and 50 at 250/s.
A round's last, unfinished step is lost too. I had expected fresher frames or an earlier upload to help, but no use of three steps equals 70.

Simulated, 12 of 16 boxes drifted. Each cell is the error of the second commit in per cent, on seeds 1, 2 and 3.

| Allowance at 450/s | Error | Updates in that commit |
| --- | --- | --- |
| For comparison, 250/s | 28.6, 20.7, 25.7 | 12 |
| 1.5%, spent evenly | 59.7, 48.8, 53.8 | 5, 9, 9 |
| 5%, spent evenly (seed 1) | 37.8 | 12 |
| 10%, spent evenly (seed 1) | 31.7 | 12 |
| 160 s of 1.5% within the first 35 s, then nothing | 34.1, 24.4, 31.2 | 12 |
| 240 s of 1.5% within the first 35 s, then nothing | 30.6, 22.4, 29.5 | 12 |

A refusal is cheapest at a drift's onset, when two answers in three are wrong anyway, and a step is worth most then. So the box gets an advance.
Repaying it with no reservation at all left the third round without an update, so the box keeps a third of its allowance meanwhile.
The schedule reads only the drift flag, the offered load and the clock.

All of the following is with `serving.advance_allowance`.

| Factor for 35 s | Real perceptron boxes, 12 drifted: second commit | Real ResNet-18 boxes in INT8, one core each, `night` |
| --- | --- | --- |
| For comparison, 250/s | 25.2, 21.3, 25.7 | Six boxes: 74%, then 49% after 10 s and 46% after 23 s. Three boxes: 29% after 68 s |
| 5 | 32.0, 24.7, 29.9 | Three boxes: one finished its alignment by the second round. Each then founded a private variant, and the error stayed at 72% |
| **7 (chosen)** | 29.8, 22.3, 29.2 | Six boxes: 73%, then 47% after 26 s and 35% after 68 s |

The ResNet-18 boxes, on a Xeon that answers about 400 frames/s a core, got 5% of it with a factor of 5. An alignment takes 1.1 s of CPU time and a step on
labels 0.4 s, so they miss the first early round with any factor. Each ResNet-18 case ran once, with the unaugmented model and 5% labels.

**Cost.** The 1.5 points now bound the mean over 350 s, not every minute: an overload that ends after 35 s costs 7.4 points, and one of three minutes 1.8.

Bad answers in per cent, simulated with six of eight boxes at 450 requests/s:

| Case | With the advance | Spent evenly |
| --- | --- | --- |
| A surge and a drift of 40 s, seeds 1 and 2 | 65.8, 63.2 | 67.0, 68.5 |
| Of 60 s | 62.8, 58.0 | 67.7, 68.1 |
| Of 180 s, seed 1 | 57.1 | 65.1 |
| A drift that cannot be learned (`training.step_count_max = 1`), 60 and 180 s | **69.5, 68.8** | 68.3, 68.3 |
| A false alarm: one overloaded box with wrong labels, 120 s | **37.1** | 34.4 |

An advance cannot gain in the last two cases, and it exceeds 1.5 points in a short overload. It is on by default because a surge with a drift
is the main job. With `serving.advance_allowance = false`, a second commit is about 30 points behind that of a box at 250/s.

**With an augmented model.** Three of four real boxes, each with one EPYC core that runs about 400 frames/s in INT8, met `blind_lens_tilt` with 5% labels and a [version 1 of two epochs](augmentation.md#a-version-1-of-two-epochs).
Each row is one run of `benchmarks.photographs.run mirabel --scenario benchmarks/photographs/three_boxes.toml --drift blind_lens_tilt --seed 41 --rate RATE`.

| Frames/s | Commits at, s | Wrong after the first; the second; the third | Refused | Late or lost | Withheld by the hypervisor, of five cores in four minutes |
| --- | --- | --- | --- | --- | --- |
| 250 | 11, 28, 78 | 43%; 45%; 39% | 1.4% | 3 of 92,981 | 4 s |
| 450 | 23, 66 | 45%; 49% | 25% | 46 of 165,158 | 18 s |
| 450, with a [shorter update for few steps](pooled-steps.md#a-round-of-few-steps) | 23, 62 | 45%; 43% | 23% | 7 of 165,158 | 8 s |

The errors are those of the 20 s bins that lie mostly after each commit; the first bin had 48 to 53%. The first row was not repeated with the shorter update. We did not trace the late requests.
