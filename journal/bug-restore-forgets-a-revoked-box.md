# After a restore, a box that another directory revoked leaves the rule of three

**Found by.** An independent test of [the fix for revoked boxes](small-steps.md) (a model).

**Symptom.** After a backup of two boxes, another directory enrolled a third and revoked it. The operator restored the backup, and
repeated both commands. One box then made a step alone, and the third, enrolled again, had the models before and after it (2 of 2 runs).

**Cause.** The restored fleet has neither an entry nor a report of that box, so it looks like one that was never deployed.

**Fix.** Until a restored fleet is resumed and its first round ends, a command may repeat one that the restore lost. So a report is assumed
for every id that is enrolled in that time, and for an unknown id that is revoked. Commands that are repeated later come
[too late](bug-restore-forgets-later-boxes.md): the fleet has already trained without counting the box.

**Cost.** An undeployed or mistyped id from that time [counts too](small-steps.md).

**Test.** `test_revoked_box_of_another_directory_counts_after_a_restore`.
