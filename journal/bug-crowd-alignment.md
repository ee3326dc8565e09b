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

**Open: the variant of other buses.** A crowd that joins one loses that bias too. We replayed checks that a box could run on 128 unlabelled frames, with the answers of both models, on 1,360 pairs of a variant and a class mix.

| The camera returns to the stable model if | Mean gain: all classes; 50%; 75%; one class | Pairs that lose over 1 point | Over 10 | Worst |
| --- | --- | --- | --- | --- |
| Never, as now | 11.4; 11.4; 11.4; 11.5 | 134 | 20 | 45 |
| The variant's answers show a crowd, and have fewer of its class | 11.4; 11.4; 11.7; 11.5 | 61 | 11 | 45 |
| The same, and the lost answers count toward the crowd | 11.4; 11.2; 11.8; 11.7 | 48 | 8 | 45 |
| The variant is the less confident | 11.3; 11.4; 11.5; 12.0 | 106 | 11 | 43 |
| Either of the last two | 11.3; 11.1; 11.8; 11.9 | 37 | 3 | 24 |

None ends the harm, and no check of answers can. If the stable model answers one class on every frame and the variant on half, the frames may all have that class, or half of them. The variant loses 50 points in the first case, and gains
50 in the second, which is [a box of the main job's test](bug-first-rounds-omit-a-box.md). So none was built. Labels end the harm through a trial. The tests are in `tests/known_issues/test_skewed_classes.py` and `test_shared_steps.py`.
