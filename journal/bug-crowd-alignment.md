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

**Open.** A camera that sees one class still joins a variant that other buses founded, and loses the bias that favoured it. One crowd at night also passed while one of its three tasks lost 27 points on 96 frames,
because that task's aligned answers were not alike.

**A crowd that keeps its answers on average.** The margin of 2.5 standard errors also refused cameras with two thirds of one class. We aligned the pretrained ResNet-18 on CIFAR-10 in 56 cases, with 65 to 100% of one class,
at dusk, at night and under sodium light. Six refused cases had a confidence gain of 0.1 or more and no net loss of the crowd's answers, and 40% of the step gained 3 to 14 points in each. Those are now uploaded, after four batches.
With such a gain and a net loss, that step ranged from a gain of 7 to a loss of 3. With a gain under 0.03 it mostly lost, by up to 20. Both are still refused. In 40 new cases, in fog and noise, the rule admitted three more steps, which gained 3 to 8 points.

**Open: a step that loses enough of the crowd passes.** An independent test of learning (a model) gave three real boxes the pretrained ResNet-18, no labels, and fog with 75% of one class. In the worst of three runs their variants were right on
63.7% of 813 frames against 67.0% for version 1; the others lost 1.9 and 0.7 points, and two runs of an earlier build 0.4 and 2.3. With all classes they gained 2.7 points. Only the aligned answers decide whether a class dominates, and its share of them fell from about 52% to
about 40%, which is the limit. So a step that loses a few of the crowd's answers is withheld, and one that loses more is uploaded. In one process, two of five seeds had such an estimate, which lost 2 and 7 points,
both before and after the rule for a crowd that keeps its answers on average. In denser fog, two such estimates gained about 2 points, so withholding all of them has a cost, which was not measured.
The test is in `tests/known_issues/test_skewed_classes.py`.
