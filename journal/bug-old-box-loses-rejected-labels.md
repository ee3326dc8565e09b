# A box of 0.4.0 loses the labels of a rejected update

**Found by.** The project's own known issues.

**Symptom.** Three real boxes of 0.4.0 lost 13, 10 and 11 labels in a round that was skipped for too few contributors. Nothing reported it.

**Cause.** That release moves a label's weight into the round at its next step, and `start_round` discards the weight.

**What changed.** The manifest's entry for such an update has `dropped_label_count`, and `mirabel explain` states it.

**The attempt.** A replica reaches that trainer only through a job's round, base and stop. Its real `TrainerCore` got 12 labels and made an update of round 5.
It then got each sequence of three jobs with a round from 4 to 7, one of two bases, and frozen or not. None of the 4,096 counted a label under another round or base.

**Why no fix exists.** Its source leaves three ways to count such a label.

1. *In a later update.* Only `add_examples` adds weight, and it sees a label again only if the learner is new. That takes a restart of the process, or a model
   with other tasks, which the box would serve. Even then the label counts only in the round that it was marked with, or a neighbour. `accept_status` only logs.
2. *In the same update, sent again.* If a replica hides the new round, the box has finished, and at most repeats the same bytes. So this is the third way.
3. *By applying the rejected update.* If the gate refused it, that commits a harmful step. If it was one of too few, it needs two more updates of the same base.
   None may come before a command or another model's step ends that base. Meanwhile a box with more labels sends a second update, and a round counts one for each box.

Keeping the update for the next round would so save only some labels of the last case. It would also list one receipt in two manifests, against P4. It is not built.

**Test.** `test_manifest_counts_the_labels_that_a_rejected_old_box_drops`. The limit is `test_update_of_an_old_box_that_was_alone_in_its_round_counts`.
