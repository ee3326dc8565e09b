# Learning without labels harmed cameras that see one class

**Found by** independent tests of models and learning, and of connectors (models).

**Symptom.** At night, three cameras that saw only cats founded a variant that was right on 45% of them, against 69% for version 1. On an empty road, a variant kept every answer, and later found 74% of the objects against 92%.

**Cause.** A drift biases the stable model toward some classes. Alignment removes that bias and raises the confidence, which was its only check. Frames of one class also cannot show what it does to the others.

**Fix.** The box looks at the *aligned* answers, since a severe drift makes the stable model's alike too. If they lack a task's classes, it uploads nothing. If a few classes dominate, the step must keep their answers
([the rule](../src/mirabel/learning/README.md#alignment)).

**Options.** We recorded every pass on 100 cases: two networks, eleven drifts, and mixes from one class to all.

| Check | Result |
| --- | --- |
| The stable model's answers are mostly one class | It refuses stripes on all classes, which gain 28 points |
| The expected gain under a class mix estimated by expectation maximisation | It trusts the aligned model, and passed a collapse from 100% to 0 |
| Dominant classes keep their answers | It refused all 19 cases of few classes, or of a collapse, that lost. It passed the empty road |
| The same, at 1.5 standard errors | Two of three boxes passed by chance, and their cats lost 5 points. Each batch is aligned to its own answers, which flatters it |
| Dominance as a third of the way to all answers | With two classes, chance reaches that |
| **Dominance by 30 points, 2.5 standard errors, and no task may lack classes** | It refuses those 19, and the empty road |

**Tests.** `tests/learning/test_crowds.py`.

**Cost.** Cameras in a crowd mostly found no variant, also where it would have gained 20 points or more. With no label, seven of the eight drifts of `benchmarks/photographs/unlabelled.py` are unchanged to the digit, with a weak
version 1 of two epochs on 40,000 frames. In alternator interference, two of the four boxes upload nothing, so the variant stays private, and they forgo its 10 points: 0.6 on the mean over all boxes and drifts.

**A crowd that keeps its answers on average.** The margin of 2.5 standard errors also refused cameras with two thirds of one class. We aligned the pretrained ResNet-18 on CIFAR-10 in 56 cases, with 65 to 100% of one class,
at dusk, at night and under sodium light. Six refused cases had a confidence gain of 0.1 or more and no net loss of the crowd's answers, and 40% of the step gained 3 to 14 points in each. Those are now uploaded, after four batches.
With such a gain and a net loss, that step ranged from a gain of 7 to a loss of 3. With a gain under 0.03 it mostly lost, by up to 20. Both are still refused. In 40 new cases, in fog and noise, the rule admitted three more steps, which gained 3 to 8 points.

**A step that lost enough of the crowd passed.** An independent test of learning (a model) gave three real boxes the pretrained ResNet-18, no labels, and fog with 75% of one class. In the worst of three runs their variants were right on
63.7% of 813 frames against 67.0% for version 1; the others lost 1.9 and 0.7 points, and two runs of an earlier build 0.4 and 2.3. With all classes they gained 2.7 points. Only the aligned answers decided whether a class dominates, and its share of them fell from about 52% to
about 40%, which is the limit. So a step that loses a few of the crowd's answers was withheld, and one that loses more was uploaded.

If the confidence rises by under ten points, the answers that the step takes from a crowd now count toward its size. We recorded the passes of the pretrained ResNet-18 (CIFAR-10 at 64 px, float32, one process)
in twelve drifts, with 128 frames and three seeds. The rule was chosen on the first seed and part of the second. In 216 cases one class had 50 to 100% of the frames, mostly one of the two that the drift favours.

| The stable model's answers also show a crowd | Mean gain in points, by seed | Cases that lose over 1 point | Over 10 points |
| --- | --- | --- | --- |
| Never, as before | 1.7, 2.0, 1.0 | 31 | 7 |
| If the confidence rises by under ten points | 1.9, 2.5, 1.1 | 20 | 5 |
| **The same, unless those answers lack the other classes** | 1.9, 1.9, 1.1 | 21 | 6 |
| Always | 1.8, 2.0, 1.4 | 15 | 4 |

None changed any of the 108 cases with all classes, which gained 10.5 points. The second and the last also withhold a severe drift's step from a bus whose class mix is a little uneven, if the task has few classes.
The second did so on a real box of the main job's test, whose stable model gave one class to 99% of the frames.

**Open: a severe drift that favours the crowd's class.** With a damaged cable, the stable model gave one class to 54 to 70% of frames of all classes, and alignment gained 30 to 42 points. On frames of that class alone it gave it to 78%, and the
step lost 50 points. The aligned answers then had that class 28% of the time, as those of a mixed camera may. The change in confidence on the lost answers did not separate them either: 0.07 and 0.09 in two cases that lost 22 and 17 points,
and 0.03 and 0.07 in two that gained 20 and 31. An earlier crowd at night lost 27 points on one of its three tasks, and a small network in fog loses 60 on one task while it gains 57 on the other. The step is no worse on such frames than on a mixed camera's: the stable model is right by its bias.

The probabilities say more than the answers: a crowd's class stays probable on the frames that it has lost. We tried twenty statistics, by how well they ranked harmful steps above useful ones (area under the curve, 0.5 for chance).
The spread of the aligned logits between frames reached 0.77, and its ratio to the stable model's 0.53. The mean logit of the favoured class reached 0.88, and so did its share under expectation maximisation.
That estimate of the mix gives an expected gain, but it trusts an overconfident model: it caught none of the six worst steps. At a temperature of 3, and stopped after six iterations, it caught five.
With 30 iterations it finds a crowd in the drift's remaining bias, and costs mixed cameras 1.5 points. We built a rule that withholds a step if that estimate shows a crowd and a loss of a point ([the patch](alternatives/crowd_probabilities.patch)).

| Own step on 128 frames, of those that passed the other checks | Mean gain: all classes; 50%; 75%; one class | Lose over 1 point | Over 10 | Worst |
| --- | --- | --- | --- | --- |
| Three seeds that chose the rule (163 steps), without it | 11.4; 0.4; 9.1; 1.8 | 21 | 6 | 50 |
| With the rule | 11.4; 0.4; 10.9; 11.1 | 12 | 1 | 13 |
| Two new seeds (110 steps), without it | 11.0; 1.4; 6.9; 7.1 | 12 | 3 | 16 |
| With the rule | 11.0; 1.3; 8.6; 7.1 | 8 | 1 | 11 |

The first rule withheld a mixed camera's step on a task of two classes, of which one had 67% of the answers by chance. So a crowd also needs 1.5 times its share of the gate among the answers, which changed no row above.
With a weak ResNet-18 on mosaics, the rule fired on mixed cameras in two of eight drifts, where the other checks already withheld every step.
Three real boxes saw only the favoured class in interference, once with each build. Before, their first variant was right on 47% against 66% for version 1. After, two of them founded one with 77% against 66%.
In both runs the next round went back to the stable model's statistics, so the rule may also have ended a useful variant.

**Why that rule is left out.** An independent test of the gains (a model) gave four real boxes with mixed cameras a better ResNet-18 on mosaics, at night. With both patches of this page, before the ratio of 1.5, one box got a variant and the fleet gained 8 points in seconds 25 to 45.
Without them all four did, and gained 12. That was one run each. In one process the rule fired on some of those mixed cameras with both of two seeds, although the outcomes were the same as without it. The drift's remaining bias looks like a crowd there, and we could not clear the rule of that cost.

It would not end the harm either. One batch of 32 frames still passed the step that lost 50 points; two did not. A class that looks like the drift cannot be seen at all. The small network's red tint in a reddish fog is removed with the fog, so the aligned
probabilities are those of a mixed camera: 53 against 47% of the answers, at a confidence of 0.95. Counts and flags have no such check.

**Open: the variant of other buses.** A crowd that joins one loses that bias too. We replayed checks that a box could run on 128 unlabelled frames, with the answers of both models, on 1,360 pairs of a variant and a class mix.

| The camera returns to the stable model if | Mean gain: all classes; 50%; 75%; one class | Pairs that lose over 1 point | Over 10 | Worst |
| --- | --- | --- | --- | --- |
| Never, as now | 11.4; 11.4; 11.4; 11.5 | 134 | 20 | 45 |
| The variant's answers show a crowd, and have fewer of its class | 11.4; 11.4; 11.7; 11.5 | 61 | 11 | 45 |
| The same, and the lost answers count toward the crowd | 11.4; 11.2; 11.8; 11.7 | 48 | 8 | 45 |
| The variant is the less confident | 11.3; 11.4; 11.5; 12.0 | 106 | 11 | 43 |
| Either of the last two | 11.3; 11.1; 11.8; 11.9 | 37 | 3 | 24 |

None ends the harm, and no check of answers can. If the stable model answers one class on every frame and the variant on half, the frames may all have that class, or half of them. The variant loses 50 points in the first case, and gains
50 in the second, which is [a box of the main job's test](bug-first-rounds-omit-a-box.md). Labels end the harm through a trial.

**A check that failed on real boxes.** We built the estimate above for this case ([the patch](alternatives/unlabelled_comparison.patch)). A variant that only alignment has made answers each batch in a fifth pass. If four batches give an expected loss, or a confidence that is
two points lower, the camera gets the stable model for 60 s, doubling to 480 s. On 880 replayed pairs of two new seeds, those that lose over a point fell from 85 to 24, those over ten from 21 to none, and mixed cameras lost 0.1 of their 11.4 points.
Then three real boxes with ResNet-18 founded a variant, and a fourth with one class joined it. The figures are its right answers in 50 s, and those of version 1 on the same frames, from one run each.

| Drift and class | Without the check | With it |
| --- | --- | --- |
| Interference, the most frequent answer | 63.7%; 59.8% | 58.7%; 60.0%. It left the variant, and forwent about 35 points for 20 s after the crowd had gone |
| Infrared, the most frequent answer | 55.8%; 61.8% | 49.7%; 58.4%. It stayed |
| Infrared, the replay's worst class | 14.2%; 50.1% | 10.5%; 49.4%. It stayed |

It chose wrongly in all three, so we left it out. We did not trace the two misses; those boxes had another fit of the heads than the replay, on which the confidence may not fall. The check also cannot serve a variant that labels have trained, which may be right
where it is less confident. A camera's class mix from before the drift remains untried: nothing records it, and it would miss a crowd that arrives with the drift or a boot at night.

The tests are in `tests/known_issues/test_skewed_classes.py` and `test_shared_steps.py`.
