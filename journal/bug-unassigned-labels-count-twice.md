# Labels from before the first directive counted in two rounds

**Found by.** An independent test of [the fix to such labels](bug-labels-before-first-directive.md) (a model).

**Symptom.** Round 1 counted 40 such labels. A later update counted them again if, in round 2, the box's `update` file was deleted
(2 of 2 runs), or the box ran 0.3.0 and was upgraded again (2 of 3).

**Cause.** A regression of that fix. The labels keep round -1 on the disk, and only `label_log_end` in the `update` file recorded
that they were counted. Its absence meant that none was.

**Fix.** Its absence now means that every earlier label may have been counted. The agent then writes the log's end to
`label_position.json`, so later labels still count after a second restart. It deletes that file before it stores an update.
The loss of either file can therefore only reduce a count.

**Cost.** Such labels that were not yet counted add no weight after that deletion or downgrade. The same follows a power loss
before the new file, which is not fsynced, reaches the disk. They are still trained on. Earlier releases ignore the file.

**Test.** `test_uploaded_labels_are_not_assigned_to_a_second_round`,
`test_only_labels_after_the_loss_of_the_uploaded_position_are_assigned`.
