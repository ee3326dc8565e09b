# Labels that are spread thinly

All measurements are a model's, with ResNet-18 on a shared Xeon virtual machine. They are single runs, in which about half a point is noise.

## The problem

A fleet gets a few hundred labels a day, so most labelled buses have one. One label on each of three boxes was committed, and gave no gain.
Such a box took one step of Adam, which has the same length for a right and a wrong answer. To be harmless it was shrunk 160 times,
and the coordinators then *averaged* those steps, by weights that mostly counted unlabelled frames. Two hundred labels moved the model no further than one.

## Options

We took the variant that alignment gives, the gradient of each of 200 labelled frames, and 600 test frames, in bfloat16.
The errors are means over night, moiré, JPEG, fence, deep night and infrared.

| One step from the 200 gradients | Wrong, % |
| --- | --- |
| None | 31.9 |
| Sign of the mean, at the best of three rates | 30.1 |
| Mean of clipped gradients, with a fixed length of 0.1 or 0.25 | 30.7, 38.0 |
| The same, with the length that changes a frame's loss by 0.3 | 29.0 |
| That, with each layer divided by the root of its gradient's energy, or by the energy | 29.3, 30.1 |
| That, decorrelated by the gradients' Gram matrix | 28.7 |
| **Each box scales its own step to lower its own loss by its squared error; the steps are added** | 29.1 |
| Two such steps on the same labels | 28.6 |
| For comparison: 25 steps of Adam on one machine | 28.6 |

We expected the preconditioner to matter. The length did: the length that was best for moiré took night from 24% to 48%.
A length in units of the loss needs no tuning for a drift, and a box can compute it from one frame. A label's squared error is capped at 1; uncapped and unclipped, the best of three rates gave 51%.

- The Gram matrix gains 0.4, and needs a 4 kB sketch of each update and negative weights.
- A second step gains 0.5. But two steps that share most of their boxes differ by little more than the other boxes' gradients, which the rule of three boxes forbids.

## The design

A box with under 8 labelled frames (at first 64; see [Fits](#fits)) runs each once, in batches of four, from the round's base. With `n` labels it sends the sum of those steps times `24 / (n + 120)`.
That is a valid update by itself, so any average of such updates is safe. The close replaces each box's `n` by the total.
So the step grows with the labels until their noise has averaged out, and it hardly depends on who holds them.

- A norm is clipped by the 90th percentile. The median single label was answered correctly, and has almost no step.
- Steps that all agree would overshoot, so the sum corrects at most what each step would alone. A limit of 0.35 left a small test network at 45% wrong, from 46%.
- Labels wait while alignment founds the variant, since their gradient is valid only for the statistics that it was computed with.
- An alarmed box's first labels wait one round, so that one or two frames do not found a variant just before many arrive.

**Where training alone is better.** Night, moiré, JPEG and fence, in INT8, from 30.2% with no label:

| Boxes × frames | 3 × 16 | 3 × 32 | 6 × 32 | 3 × 63 or 67 | 200 × 1 | 10 × 1, for 20 rounds |
| --- | --- | --- | --- | --- | --- | --- |
| Pooled | 28.9 | 28.5 | 28.5 | 28.7 | 28.2 | 28.8 |
| Many steps with batch statistics, averaged | 30.3 | 29.0 | 25.0 | 27.1 | | |

The 25.0 surprised us, since it gains more than the 25 steps on one machine. New statistics alone explain 0.4 of it.
So we lowered the limit from 64 frames to 32, and then raised it again: on drifts that we had not tuned on, training alone on 33 frames took tilt from 22.6% to 34.7%,
and dead pixels from 27.5% to 34.5%. Fewer epochs did not help. We had meant three boxes, but the benchmark's variant was private to two founders on tilt, and perhaps on dead pixels.
On tilt each box's own model erred 26 to 33%, the average of two 26%, and that of three 21%, from 23% (400 frames). The gain comes from averaging, and
a box cannot know how many others will train, so it takes the safe step. With a public variant, three boxes with 67 frames lose at most 1.7 points on twelve drifts.

The table's rate was 34. That lost 2.1 points on motion, another drift that we had not tuned on, so it is now 24, at a cost of about 0.4 on the tuning drifts.

## Fits

With the six-epoch version 1, 192 frames gained 0.4 points, and two boxes with 67 frames lost up to 4.7. These are means over night, moiré, JPEG,
fence, frost and tilt, on 600 frames in bfloat16, from **22.3%** with alignment alone. Boxes × frames come first.

| Option | Wrong, % |
| --- | --- |
| 6 × 32, the pooled step; twice as long | 21.9; 22.7 |
| One step of the best length; with the count's gradient at 0.3; also divided by each parameter's gradient energy | 21.7; 21.7; 21.8 |
| One step decorrelated by the Gram matrix; in the first 5 or 10 layers only | 21.4; 21.6, 21.5 |
| New batch statistics and no step | 22.6 |
| 2 × 67 and 3 × 67 with batch statistics, averaged, as before | 23.3, 22.1 |
| Those at 0.4 of their length; with whole statistics and 0.4 of the rest | 21.7, 21.3; 25.8, 25.5 |
| **6 × 32, 20 steps of Adam with the statistics frozen, at 0.66 of their mean**; 8 steps | **20.9**; 21.7 |
| 2 × 67 and 3 × 67 in that way, with 32 steps | 21.6, 21.1 |
| 24 × 8 in that way, at 0.67, 1.2 and 2 of their mean | 21.9, 23.4, 29.7 |
| 4 × 200 and 2 × 200, frozen at 0.7; with batch statistics at 1 | 20.9, 21.3; 20.8, 23.0 |

There were two causes. One linear step is limited by a few directions of high curvature, and no diagonal preconditioner removes them; further steps do.
And a box that trains alone fits its own frames' noise, which two boxes do not average out. Its scales also undo its own batch statistics, so neither can be
shortened alone. We had suspected the count task, whose gradients have ten times the energy, and the late layers. Neither mattered.

So a box with 8 to 383 frames fits them with frozen statistics, and sends `0.8 n / (n + 120)` of the change, which the close adds up like any pooled step.
Below 96 labels it is shortened by a further root. That factor was inferred from the 24 × 8 row, and not searched.

**A stream of labels is different.** On real boxes with 5% labels, infrared erred 29% from 20 to 80 s and 27% afterwards, against 27% and 24% before fits (one run each,
with different onsets). The likely cause is that a surging box has compute for few steps, and lost its first round of batch statistics. So 64 frames in 15 s still train as before, which took the same requests from 28.2% to 26.2% bad answers.

FedAvg of all weights at a rate of 0.0001 gains a further 0.9 from the same labels on the blind drifts. It uploads 11 million values, and changes every bus's model.

## A round of few steps

An [overloaded box](refusal-budget.md#an-overloaded-box) has compute for a few steps a round. On real boxes at 450 frames/s, the commit after the alignment took a tilt from 45% wrong
to 49%. Offline, three boxes with 200 labelled frames each continued an aligned variant. Version 1 had [two epochs](augmentation.md#a-version-1-of-two-epochs), and the test 1,500 frames in INT8, one run each.
The rules were chosen on night, moiré, infrared, tilt and deep night, and then run once on the eight blind drifts with a new seed.

| Wrong, % | Five drifts: 3 steps | 8 | 24 | Eight blind: 3 steps | 8 | 100, on 67 frames |
| --- | --- | --- | --- | --- | --- | --- |
| The aligned variant | 31.4 | | | 31.1 | | |
| Batch statistics | 35.0 | 31.9 | 30.8 | 31.3 | 30.9 | |
| **The update times the root of steps / 32** | 30.6 | 30.0 | 30.3 | 29.9 | 28.7 | |
| A fit | 37.4 | 35.7 | 32.8 | | 30.2 | 28.5 |
| **Its rate rises over 16 steps** | 31.2 | 30.2 | 28.9 | | 29.0 | 28.5 |

Adam's first steps move every value by the whole rate, whatever the noise of its gradient. With frozen statistics nothing undoes that, and a fit took deep night from 36% to 56%; with the warm-up it reaches 30%.
A few steps with batch statistics also replace a careful alignment by the moments of a few batches. One setting of each rule was tried. A variant's founders still send their whole update, since the stable model's statistics are far worse.
The shorter update lost in 3 of the 16 blind cases, by at most 1.1 points, and the warm-up in 4 of 16, by at most 0.7.

With the warm-up, a fit is as good as a stream's training in these short rounds. So the rule for streams may no longer be needed; that was not run on real boxes.

## Not built: a fleet-wide verdict

Pooled label counts could compare a variant with the stable model. But alignment's worst loss was 2.4 points. If the two models differ on 15% of the labels, a paired test
needs about 1,000 labels to show that, and 200 already train the variant past the stable model.

Nor can a box's own labels check its fit. If two models differ on a tenth of 200 held-out labels, their paired difference has a standard error of 2.2 points. That exceeds both the worst loss, 1.7, and the mean gain, 1.5 to 2.1.

## Retries

Labels wait on their box until three boxes make a step, so a lone label was uploaded in every round. After eight attempts with no new label, a box now retries in every seventh round.
The round's number decides, so that waiting boxes meet.
