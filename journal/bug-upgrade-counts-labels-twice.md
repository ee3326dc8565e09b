# The upgrade of a box from 0.4.0 can count a few labels twice

**Found by.** The project's own known issues.

**Symptom.** One of three upgraded boxes counted 4 labels twice.

**Cause.** 0.4.0 stored the log's end with its update, and not which labels the update had. The new box looks for a run of records with the update's counts, and takes the first of several.

**Why no exact fix exists.** Take two records A and B with the same counts for each task, both marked with round 5, and an update of round 5 with those counts.

1. A was counted in round 4, and got its mark one flush late. The update counts B.
2. The update counts A. B came after the trainer's stop, and got its mark one flush late.

Both leave the same records, marks, counts and log end. B is used in the first and unused in the second, so any rule loses B in one or repeats it in the other.
The remaining evidence does not decide. The manifests have no counts, and the earlier update is overwritten. The records have wall times, but the trainer's stop was
on the monotonic clock, and its lead was only in memory. The step itself may have drawn any stored label, counted or not.

**What changed.** The box keeps B unused, as before, and now logs `label_use_unknown` if several runs match, or none.

**Test.** `test_upgrade_reports_an_ambiguous_run_and_keeps_the_later_labels`. The limit is `test_upgrade_from_0_4_0_leaves_no_counted_label_unused`.
