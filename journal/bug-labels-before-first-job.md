# A booted box's labels counted in no round if its model arrived in the next

**Found by.** An independent test of [the fix for labels before a directive](bug-labels-before-first-directive.md) (a model).

**Symptom.** A box on a slow link accepted 100 labels in round 3, installed the model in round 4, and uploaded nothing.

**Cause.** A new learner assumed that an earlier one had uploaded the labels of the previous round.

**Fix.** Shared memory records whether any trainer of this boot has read the labels. If none has, this boot's labels are new.

**Test.** `test_labels_of_this_boot_count_in_the_next_round_unless_an_earlier_trainer_had_them`.
