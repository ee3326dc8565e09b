# The first labels of mistakes alone moved a camera (partly fixed)

**Found by** an independent test of models and learning (a model).

**Symptom.** On a box whose users label only wrong answers, a healthy camera moved to a variant after each boot, until that variant had erred on 12 labels. With rare labels, that lasts long.

**Cause.** The stable model errs on every such label, as in a severe drift, and any other model wins a trial on them.

**Fix.** Until a label confirms an answer of a task, its labels count only if they outnumber the errors that its requests would have without a drift. That count bounds the error from below, however the labels
were chosen. They still train. A random sample loses only the labels that precede its first right answer.

**What failed.** We first ignored all labels before the first right answer. A box that boots into a drift in which the stable model is always wrong then raised no alarm, and 35 tests failed.
Counting only since the boot failed too, as an independent test of these fixes (a model) found. After 9,000 requests with no label, the classes changed their meaning and half of the answers got labels. No answer of three boxes was right in 70 s.
So the labels also count once they exceed the usual errors by a fifth in two consecutive windows. One window would take a batch of earlier mistakes for a drift. The same run then reached 74%.

**Open.** Let a box label every mistake of a model that errs on 5%, and one right answer in a hundred. That gives 84% wrong labels, on 6% of the requests. So does a random 6% of the requests, in a drift with 84% errors.
The outcomes and counts are equal, so no rule on them can move the second camera and keep the first. The same holds for the first mistakes that follow a random sample. A label would have to state how it was chosen,
or a trial would have to compare the two models on unlabelled frames too: a variant cannot gain more than the share of frames on which it differs. That was not built.

Likewise, a drift in which every answer is wrong is not learned from labels that are fewer than the usual errors, which are an upper bound: about 28% for a model that errs on 15%. With labels on 30% of the answers, that run stayed at 0%, where 0.7.0 reached 72%.
With 5%, 0.7.0 failed too, since its first variant erred on 12 labels. One right answer since the boot avoids this.

Mistakes that begin while a variant answers can move the camera to other variants, until the stable model has erred on 12 too. With ResNet-18, the night's variant answered a clear day for 32 s, and lost 12 points.
Counting the errors of any two models shortened that in 1 of 12 seeded runs, and in 8 of 12 others took a camera off a tilt's variant that it needed.

**Tests.** `test_first_labels_of_mistakes_alone_move_no_camera`, `test_labels_of_more_mistakes_than_usual_alarm_after_hours_with_none`, and the known issue `test_labels_of_mistakes_that_follow_other_labels_move_no_camera`.
