# Which rules of variants to keep

After [the redesign](variants.md#the-redesign-inputs-choose-and-labels-check) there were more lines and
branches than in release 0.2.0. We switched off most rules one at a time. Meanwhile early commits became
the default for whole models, which exposed a fault in the grouping.

## Method

Figures are changes in points of bad answers, so negative is better, with one standard error over six
paired runs: the perceptron, seeds 1 to 3, on synthetic data and Fashion-MNIST. The workloads are short
forms of the bundled ones, with 9 to 18 boxes of which about three quarters drift, so effects are about twice
those of the bundled ones. Except in `storm` and `stadium`, a stand-in for the serving core answered every
request and left the usual idle units. The optimiser changed during this work, so
only figures in one row are comparable. These seeds were also those of the tuning.

## Deleted

| Rule | Without it |
| --- | --- |
| The gate's error on each class | Ordinary day +0.05, mild -0.03, moving +0.10, boot +0.32 ± 0.19. On video, 5 boxes of 50 left the stable model, against 8 (one run). We saw its price only afterwards: a mix that moves the error between 10% and 30% every 50 labels is now alarmed 2.7% of the time |
| Short updates have no say in a split | 0.00 on storm, two tilts and two drifts |
| A trial of few rows does not choose among several winners | 0.00 on moving and six drifts |
| A founder's suspected task gets an onset | Dusk +0.04, two cameras -0.02 |
| A task joins a variant by its error over the gate's and the stable boxes' | Dusk +0.27, two cameras +0.34. Boxes now report the tasks that they need it for |
| A drift is learned for five minutes | Not measured apart. Surging boxes stopped training after that time |
| Trials at each doubling of an alarm's labels | Not measured apart. All trials now share one interval |
| A detector that learns a variant's level | Not measured apart. That level caused an alarm, and a duplicate variant, after a rollback |

## Kept

| Rule | Without it |
| --- | --- |
| Grouping by sketches | Two tilts +6.3 ± 1.3 |
| An uncertain founder's update must agree with the others' | No change in bad answers. But when any three alarms could found a variant, 7 to 13 boxes of 50 left the stable model on video, against 3 |
| One standard error of margin in the detector | Dusk -1.4 ± 0.5, but 14 of 96 boxes left on the ordinary day, against 1 |
| Dropping labels from before an alarm | Night +0.30, moving +0.38, dusk -0.15 |
| The refit of heads | The other tasks lose 0.8 more on storm. With the residual net their worst round lost 3.7, against 2.7 |
| Only a certain alarm moves a second camera, or a box without a trial | Dusk -0.81 ± 0.28, together with a wider list of a new variant's tasks, so we deleted it. [It is restored](#over-hours) |
| A harmless variant answers clean cameras | Stadium -0.12 ± 0.10, so we deleted it. With the next optimiser it was +0.55 ± 0.26 (three synthetic runs), so we restored it |

These gained at most 0.15 point, or less than their standard error, and stay for another reason:

- Ties, the stable model's level, and the signature's veto of its trial: a drift without a signature must end, and only then.
- A beaten variant is not tried again: it would be downloaded in every version.
- The move without a trial: the trainer may be dead.
- An alarm lasts until its score is 3: the log and early commits would otherwise see it flicker.
- Two CUSUMs in place of one: by calculation, one takes a third more labels for a large rise.
- The gate's paired test: these workloads have 2,000 rows a task, and it is for 500.

The three head fitters stay apart, since they solve different problems: a loss on labels, a regression on
logits, and an online update. One fit of all heads on every third gate row was shorter, but that stride met
only one task's rows, and another task lost up to 13 points.

## Two faults

**Early commits put two drifts in one variant for good.** The first close sees updates of about 12 steps,
whose cosines are 0.01 to 0.02 within a drift. In the variant's next round they are 0.04 to 0.13, and about
0 between drifts. So every update of a variant now has a sketch, and any close may split it. Planning a round
of 1,800 such updates takes 0.13 s in place of 0.02. Running means should settle in one round, so a model that
trains scales is grouped only at its founding.

Short updates also split one drift by class mix. Two groups must now differ by 1.5 times the spread of the
cosines between them. That gains 0.2 with the convnet on one drift and 0.4 on two, both within the noise.
Founding no private variant in an early round gained nothing.

**A camera switched at every tick**, for five minutes, when new conditions were nearest to an old variant's
but outside its range. A match now needs both.

| All changes together | With early commits | Without |
| --- | --- | --- |
| Two drifts, in a surge | -5.9 ± 1.1 | |
| Two tilts, in a surge | -4.9 ± 1.1 | |
| Storm | -1.2 ± 0.5 | |
| Moving drift | -0.3 ± 0.2 | +0.2 ± 0.2 |
| Night; booting at night | -0.3 ± 0.4; +0.3 ± 0.4 | |
| Dusk | 0.0 ± 0.7 | +0.6 ± 0.5 |

The convnet with scales changed by -0.04 on a drift that returns, and -1.0 ± 0.5 on two drifts (four runs,
before the lower threshold for joining).

## Over hours

The workloads above last minutes, and hid three effects. The first two were measured on the selector alone,
with an error rate in place of each model.

**False alarms moved clean cameras.** In 2,900 labels, two hours of a quiet task, 3 of 16 clean cameras moved to their
box's variant at a steady error of 20%, and 15 of 16 when it moved between 10% and 30%. Ten of 12 such cameras were still
there after 30 minutes. With a certain alarm required, none moved. That costs `dusk` 0.09 ± 0.07 (six pairs, 16 boxes),
and changed nothing on `moving_drift` and `drifts_end` (two pairs each).

**A slow dawn kept a box on its variant**, and so kept its allowance of refusals. The variant's signature followed
a dawn of an hour. If the new day differed a little from the last, it then ruled out every trial of the stable model
(4 of 4 runs). That model is now tried every 15 minutes regardless, and 8 of 8 boxes had left 22 minutes after the dawn.

**False alarms start early commits.** This is not solved. `ordinary_day` with 100 boxes and the perceptron, one
seed, synthetic / Fashion-MNIST:

| | Rounds | Commits | Bad answers | MB a box |
| --- | --- | --- | --- | --- |
| Early commits | 17 / 16 | 8 / 15 | 17.45 / 18.35 | 1.4 / 1.8 |
| Without | 10 / 10 | 10 / 10 | 17.32 / 18.07 | 1.9 / 1.6 |
| `frozen` | | | 17.51 / 18.05 | |

With 300 detectors and the rule alone, an hour of the moving mix had 56 rounds, and the steady hour after it 36.
Two steady hours had 31 and 34. So the extra rounds end with their cause.

## Not solved

**Booting into a drift.** We had guessed that such a box lacks examples to restyle. That is a small part. The
drifted task's error after two commits of 120 s, synthetic / Fashion-MNIST:

| | Met later | The same, without restyling | Booted into |
| --- | --- | --- | --- |
| Perceptron | 23.8 / 21.7 | 27.1 / 23.4 | 35.7 / 25.5 |
| Convnet | 15.1 / 20.6 | 15.5 / 22.2 | 18.6 / 24.7 |

A new box also alarms later, since it must allow for noisy labels: on synthetic data five or six of nine
founded the perceptron's variant, against eight or nine. But no remedy gained over 0.15 point of bad answers: a
firmer prior, extra epochs for the labels before the alarm, or fewer epochs. Mixing examples of one class lost
1.4, and adding differences of examples 0.3. With early commits and re-centring, the perceptron's gap is 15.1 / 4.3.
Giving boxes some of the gate's rows is untried.

**Dusk** is 0.8 ± 0.3 worse than in release 0.2.0, whose temperature is worth nothing there. One model is 2.9
better. Earlier alarms are worth 1.4, and the stable model's whole step 1.0, but both cost on the ordinary day.
Earlier trials are worth 0.3, and founding on any alarm 0.2. Restyling cost 0.6 with the first optimiser and 0.1 with the last.

**Private variants never merge.** With no privacy at all, the moving, mild and six drifts gain at most 0.05,
without early commits. We left it.

## Real video

[video.py](../benchmarks/policies/video.py) ran on `vtest`, `tree`, `Megamind`, `box` and `cup` from Debian's
`opencv-doc`, which give 25 views. Boxes of 50 that left the stable model without a drift, on three seeds:

| A trial starts at a score of | It is won at | Version 1 knows every view | It knows half |
| --- | --- | --- | --- |
| 12 | 1.7 standard errors | 3, 3, 3 | 11, 13, 19 |
| 9 | 1.7 | 4, 7, 3 | 16, 14, 17 |
| **9** | **1** | 4, 9, 5 | 18, 17, 19 |
| 9 | above 0 | 5, 7, 4 | 17, 20, 19 |

The goal of 1 is missed. Labels move these boxes: many err 10 points more than the gate's data, which is a
drift by our definition, and any model may win on the rows that raised a false alarm. Their mean error is within
0.2 point of version 1's, or better. The first row would cost drifted workloads about 0.3.

## Size

| Counted [as before](variants.md#size) | lines | numeric constants | branches |
| --- | --- | --- | --- |
| release 0.2.0 | 1,636 | 70 | 136 |
| after the redesign | 1,967 | 64 | 141 |
| after the deletions | 1,635 | 56 | 108 |

The files are `learning/variants`, `aggregation/{closing,gate,head_refitting}.py`, `exchange/{variants,sketches}.py`
and `scheduling/detection.py`. Branches include conditional expressions. That is a fifth fewer rules, not half.

We made 331 mutations: each condition false, each operand of `and` and `or` dropped, and each constant times 0 or 30.
53 survived, and were run again after we added tests. Five remain: two shortcuts that change no result, the
rescaling in the power iteration, and two checks for missing gate rows, each of which implies the other.

## Alarms and commands

A published model swapped two classes that the gate's data lacked. After its rollback, the boxes' alarms stood and founded a
variant, which gave 3,240 of 4,241 answers. The first fix kept 1,024 digests on each box, and ended the alarms when one returned.
It missed a corrective `publish` (3,002 of 3,693 answers), and a box that had booted on the bad model (3,107 of 3,839). It also took a
skipped version for a replaced model, and then dropped late labels. A model measured these.

The pointer now states the fact, as `command_version`, and the digests are gone. A canary's publication does not set it, since it would end
the real alarms of every other box; the canary's own boxes end theirs. A box keeps the highest value that it has seen, because
a replica of 0.4.0 drops the key. After a command, a real drift must raise its alarm again.
