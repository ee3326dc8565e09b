# Labels from before the first directive can count in two rounds (open)

**Found by.** An independent test of [the fix to such labels](bug-labels-before-first-directive.md) (a model).

**Symptom.** Round 1 counted 40 such labels. A later update counted them again if, in round 2, the box's `update` file was deleted
(2 of 2 runs), or the box ran 0.3.0 and was upgraded again (2 of 3).

**Cause.** A regression of that fix. The labels keep round -1 on the disk, and only `label_log_end` in the `update` file records
that they were counted.

**Not fixed.** No fix has been tried. A file without that field could count as a corrupt one does, which covers the downgrade.

**Test.** `test_uploaded_labels_are_not_assigned_to_a_second_round` is expected to fail.
