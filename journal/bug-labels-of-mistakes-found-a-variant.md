# Labels of mistakes alone put healthy boxes on a worse variant

**Found by** an independent test of models and learning (a model).

**Symptom.** Three boxes with no drift founded a variant, and moved to and from it every 30 s: 82 to 84% right, against 86%.

**Cause.** Alarms and trials took the labels for a random sample. Every model then errs on all of them, and any other model wins.

**Fix.** Once the stable model and a variant have each erred on 12 labels with no right answer between, the task's labels choose nothing until one confirms an answer. Ignoring any run of errors was rejected, since a severe drift looks the same on the stable model.

**Test.** `test_labels_of_mistakes_alone_leave_the_choice_to_the_frames`.

**Cost.** The first such labels after each boot still move the camera (`test_first_labels_of_mistakes_alone_move_no_camera` is expected to fail), as do labels that are only mostly mistakes. Meanwhile only inputs find that task's drifts.
