# Learning a drift without labels

## The problem

Our results assumed 12 labels a second on a surging bus. With none, no round had an update, and a drift left half of the answers wrong.

A model's prototype had compared the usual methods on a version 1 without augmentation. These are its errors, as the mean of snow, infrared and interference:

| Frozen | Statistics | Entropy | Self-training | ActMAD | Covariances | Conditional covariances | Restyling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 61.2 | 39.4 | 42.8 | 37.6 | 36.4 | 37.7 | 40.2 | 30.3 |

Restyling trained on the gate's frames, through a filter fitted to the boxes' moments. On eight drifts written blind it lost to conditional
alignment, 33.9 against 33.0, and once lost 7.5 points, so it was not built. Its [prototype](alternatives/restyling/restyling_cases.py) runs against eedcd8e, after `frames.py` and `augmented_base.py`. Plain statistics took a crowd from 11.5% wrong to 71.7%.
Conditional alignment resisted crowds, but lost 7 points on infrared with an augmented version 1, and no score on the box predicted that.

One box of that prototype also ran for an hour, with no gate. This is why learning starts only after an alarm, and always from the stable model (per cent wrong):

| Period | Frozen | Running statistics | Entropy (TENT) | Augmented and frozen | Augmented, with an alarm and conditional alignment |
| --- | --- | --- | --- | --- | --- |
| Crowds, no drift | 11.3 | 17.5 | 35.5 | 10.5 | 10.5 |
| Parked | 9.6 | 35.6 | 64.1 | 13.1 | 13.1 |
| The minute after a covered lens | 12.2 | 51.0 | 65.3 | 14.3 | 14.3 |
| Interference, with skewed classes | 68.0 | 41.0 | 62.9 | 61.7 | 29.7 |
| Night | 76.0 | 36.4 | 59.5 | 41.4 | 29.6 |

Choosing which frames to label, by the smallest margin, took 200 labels from 35.4% to 34.6% after plain statistics, and from 33.8% to 32.4% after alignment. It was not built.

## Options

We tuned on 14 drifts, with ResNet-18 after one [augmented](augmentation.md) epoch, in bfloat16. Each figure is one run, and is the change in points
from that frozen model. With 300 to 900 test frames and two to four boxes, about one point is noise.

First, with the gate's class mix as the target. The mean is over the 14 drifts. The crowd is a night in which nine frames in ten have the same labels.

| Layers | Moments | Share corrected | Mean | Infrared | Crowd |
| --- | --- | --- | --- | --- | --- |
| 1 | Per channel | All | -2.4 | +5.4 | +19 |
| 10 | Per channel | All | -6.3 | +4.1 | +45 |
| 15 | Per channel | All | -6.5 | +3.8 | +60 |
| 20 | Per channel | All | -5.9 | +4.6 | +64 |
| 15 | Per channel | Half | -7.4 | +1.5 | +53 |
| 10 | Covariances | All | -8.5 | +3.4 | +49 |
| 15 | Covariances in the first 10 | Half | -8.9 | +3.4 | +55 |

Covariances gain 1.5 points more, but need 100,000 new parameters that 0.4.0 boxes could not read, and 20 times as many targets. Moments per channel
fit the running statistics that a model of scales already has, so the update, the delta, the fold and INT8 are unchanged, and labels continue from them.

Then, with 15 layers and the class mix that the model answers as the target:

| Change | Infrared | Crowd, no drift | Crowd at night | Night | Moiré |
| --- | --- | --- | --- | --- | --- |
| Half corrected | +2.7 | +11.0 | +15.6 | -2.9 | -31.4 |
| And a quarter of the gate's mix subtracted from the answers | +3.6 | +4.1 | +7.4 | -2.2 | -30.7 |
| **And only a quarter corrected** | +1.0 | +2.3 | +2.4 | -3.2 | -30.1 |
| In place of that: 70%, beyond a dead zone of 0.15 deviations | +3.0 | +1.4 | +1.9 | -1.4 | -30.5 |
| In place of that: never raise a deviation | +17.6 | +0.9 | +21.0 | +44.4 | -29.0 |
| In place of that: leave the first layer | +4.1 | +3.3 | +11.4 | +1.6 | -30.8 |

We expected a smaller share to trade gain for safety. It cost no gain: each layer corrects what the ones before it left, so a large shift is gone after
a few layers, while a difference that belongs to one layer, such as a class or a dead colour channel, is mostly left alone.

**The check on the box.** In 26 cases, the two that still lost over a point were crowds, and were the only two whose mean confidence fell, by 0.02.
Every case that gained 3 points or more raised it by at least 0.02. The prototype had found confidence unreliable, but among candidates that corrected
everything. It remains a weak test: infrared and rain raise the confidence and gain nothing. The distance of the last, unaligned layers from their
targets fell in every case, the harmful ones too, so it was not used.

## What did not help

| Tried, on ten cases | Result |
| --- | --- |
| Mean probabilities in place of answers | 0.3 worse |
| Trusting the answers' mix less at a low confidence | 1 to 3 better on two severe drifts, and 5 to 8 worse in two crowds |
| Five passes in place of three | 0.2 worse |
| Then 48 steps of entropy minimisation, with the mix held | 10 to 32 worse than frozen on six drifts of seven. With a fifth of the rate, up to 10 worse |
| Then 40 steps of self-training on shifted frames | 0.2 better on six drifts, for ten times the compute. It gained 3 to 6 in crowds, by learning the crowd |

## A collapse looks like a crowd

A drift that makes all answers alike confirms itself: the targets become that class's moments. A network of two layers went from 65% wrong in fog to 63% on real boxes.
So one more pass aligns to the gate's mix, and the last pass follows whichever of the two was more confident. That network then reached 16%. On ResNet-18, three drifts
and two crowds that had been measured before changed by at most 0.3 point, so the pass is insurance there, at a third more compute. The tables above and below are from before it.

## A few labels

Batch statistics from a few labelled frames would undo the alignment, so under 64 frames a step keeps the statistics. With a tenth of the usual rate, one label on
each of four boxes took night from 27.5% back to 32.4%. With that rate also in proportion to the batch's frames:

| Labelled frames in all | 0 | 8 | 40 | 200 | 200, at three times the rate |
| --- | --- | --- | --- | --- | --- |
| Night | 27.5 | 28.5 | 28.7 | 27.3 | 28.9 |
| Moiré | 32.1 | 31.4 | 30.8 | 27.8 | 28.3 |
| JPEG at quality 6 to 11, from 45.2 | | 43.3 | 38.4 | 36.8 | 37.4 |

The limit of 64 frames was not tuned.

Two faults appeared only in a mixed round. Averaging aligned statistics with three boxes' trained ones left a test model 47% wrong, so the
aligned updates now have no weight there. And three aligned boxes would have made one box's labelled step public, although it alone changed the heads.

## On real boxes

In the first run, two of six boxes had a variant after 8 s, and the others after 60 s. Four had sent an empty checkpoint while their first batch was running.
The agent also planned each upload for 2 MB, the size of a whole model's, and so stopped the trainer a third of the way through each short round.
The first alignment now continues past the stop, and in the next run all six served one variant after 10 s. A pass of 32 frames takes about 0.25 s of a busy Xeon core.

A test's clean camera then alarmed at its boot. With no alignment, its ten labelled frames gave the statistics of a private variant, and its count went from 7% wrong to 35%.
Under 64 frames, a box now replaces the statistics only if over 30% of its labels show a wrong answer. That limit was not tuned.

## Stronger, and shorter

On twelve held-out drifts, that design gained 2.4 points over the augmented model. Overexposure lost 2.4 while its confidence rose, and a variant learned in a crowd or from a fixed view cost other buses up to 3.7.
The figures below are changes in points from a model trained on [groups that share a change](augmentation.md#a-wider-set), with 500 test frames and one run each.

| Share corrected in each layer | Step | Twelve drifts | Infrared from a crowd | Infrared from a fixed view | Night from a crowd |
| --- | --- | --- | --- | --- | --- |
| 0.1 | Whole | | +1.5 | +1.6 | -1.1 |
| 0.25 | Whole | -8.1 | +2.5 | +2.3 | -3.3 |
| 0.25 | Half | | +0.6 | +0.3 | -2.9 |
| 0.45 | Whole | -8.7 | | | |
| 0.45, in all 20 layers | Whole | -8.7 | | | |
| 0.45 for means, 0.2 for deviations | Whole | -7.3 | | | |
| **0.4** | **Half** | | 0.0 | -0.5 | -4.9 |

We expected a smaller share to be the safe choice. It lost gain and kept most of the harm. Shortening the finished step does the opposite, as it would if the error were quadratic in the step.
A large gain in confidence was never harmful, so the step is that gain over 0.1, between 0.6 and 1. With the final model, steps of 0.4, 0.7 and 1 gained 3.8, 5.4 and 6.1 points on 14 cases,
and lost at most 0.4, 0.7 and 2.1 in crowds and fixed views. Detectors of a crowd and of constant regions were therefore not built.

A box that saw no gain stayed silent, so a variant that one lucky batch had founded was kept. After four batches, such a box now uploads a step toward the stable model.
That took inversion from +0.3 to 0, and infrared's variant from a crowd from +0.8 to -0.2 on other buses. We made this change after seeing those held-out results.

These start from the alignment, with one learner, 256 frames and eight drifts. The code is [alignment_options.py](alternatives/alignment_options.py).

| Option | Mean | Against alignment alone | Why not |
| --- | --- | --- | --- |
| Alignment | -8.4 | | |
| Covariances in the first ten layers | -9.5 | 6.0 better to 3.1 worse | 100,000 new parameters |
| A colour matrix on the inputs first | -7.8 | 2.2 better to 6.8 worse | It amplifies the noise of a missing colour |
| 24 steps of entropy minimisation, with a term for diversity | -9.2 | 0.1 to 1.5 better | Four times the compute, and that term is wrong in a crowd, which was not run |
| 24 steps of self-training on shifted frames | -8.7 | 1.4 better to 0.4 worse | Little gain |
| The same on augmented frames | -8.3 | | No gain |

## Gradient steps after the alignment

Augmentation gives most of the gain, so we looked for more on twelve drifts that it leaves hard, four of them new. One learner took 48 steps of 32 from 1,024 frames, on the scales and the low-rank
coefficients, after the product's alignment (bfloat16, 800 test frames, one run each). The two losses on moments were then rewritten for [alignment_options.py](alternatives/alignment_options.py).

| Loss | Mean wrong | Against alignment alone |
| --- | --- | --- |
| None: frozen; aligned | 31.2; 29.1 | |
| True labels, as a bound | 24.8 | 0.2 to 12.1 better |
| Entropy with diversity; on the scales alone | 30.0; 29.5 | 3.8 better to 4.9 worse |
| Each channel's moments, for the gate's class mix | 28.4 | 2.6 better to 0.5 worse |
| That, and entropy | 28.9 | 3.7 better to 1.3 worse |
| Covariances in ten layers; with the first kernel free | 29.0; 29.3 | 3.8 better to 5.6 worse |
| Each frame's moments, for its own answers | 29.8 | |
| The features' distance from their answers' means | 71.9 | It collapses |

The best gains 0.7 point for about 30 s of a core, and assumes no crowd. Even true labels gain only 4.3 in those steps, so no loss without them will close much on a box. We [widened the augmentation](augmentation.md#geometry-and-obstructions) instead.

## A shorter step

With the wider augmentation, wrapped colours lost 1.5 points and infrared in one crowd 1.3, both with a small rise in confidence. These are changes from the frozen model, one run each; the choice was made on these cases.

| Shortest step; gain for a whole one | Wrapped colours | That crowd | Five mild drifts | The 24 |
| --- | --- | --- | --- | --- |
| 0.6; 0.1 | +1.5 | +1.3 | -2.3 | -3.3 |
| **0.4; 0.1** | +0.9 | +1.0 | | -3.1 |
| 0.35; 0.15 | +0.7 | +0.8 | -1.6 | |

## No harm on real boxes

The harmless cases above had forced an alarm offline. `benchmarks/photographs/no_harm.py` sends them to four real boxes in turn, with rounds of 20 s and a [version 1 of two epochs](augmentation.md#a-version-1-of-two-epochs).
The figures are points of error over version 1 on the same frames, from one run on five cores that other work overloaded.

| Phase | Frames | Loss | Answered by a variant |
| --- | --- | --- | --- |
| Ordinary, with 5% labels of which a tenth are wrong | 4,800 | -0.3 | None |
| Four crowds; then ordinary | 960 each; 480 | -2.3, -2.2, -0.9, +0.2; +0.4 | None |
| Parked; then ordinary | 1,440; 480 | -0.1; -0.3 | None |
| Half of the lenses covered; then ordinary | 1,440; 960 | 0.0; -0.3 | None |
| `blind_night_gain` at 100 frames/s, with no label | 15,738 | -3.1 | Half |
| A clean camera on those boxes | 1,913 | -0.1 | None |
| The 40 s after the drift; that clean camera | 1,920 each | +0.2; -0.3 | 54 frames; none |

The differences with no variant are the stable model's five steps on the first phase's labels. One box served a variant of its own after 9 s, and the other three the shared one only after 23 s, probably because their trainers
had too little of the cores. In the drift, 269 requests were not answered; the script does not record why.

## What is left

On eight drifts written blind, alignment gains 3.5 points over the augmented model, and stays 5.8 behind 6,000 labels. Inversion gains nothing.
