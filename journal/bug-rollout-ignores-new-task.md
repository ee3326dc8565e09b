# A rollout completed although its new task was wrong on every label

**Found by.** An independent test that ran a pilot from the manual (a model).

**Symptom.** `status` said that the canary's error on labelled tasks was no worse, and beside that, that it erred on 395 of 395 labels of the task that it added.

**Cause.** The table of evidence had columns only for the stable model's tasks, and other labels were discarded.

**Fix.** The table covers every task that the fleet knows. No other box answers a new task, so the rollout records the model's error on the gate's data, which stands in for them.
A task with no gate labels is compared with zero: it passes under 5%, and otherwise the rollout waits for the operator. So does a member with an unusual camera, which the gate says nothing about.

**Cost.** The record has one number a task. A rollout that 0.5.0 began has none, and is judged as if the gate had no labels.

**Test.** `test_task_that_only_the_canary_has_is_compared_with_the_gate`.
