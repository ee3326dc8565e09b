# After a restore, a box that another directory revoked leaves the rule of three (open)

**Found by.** An independent test of [the fix for revoked boxes](bug-revoked-box-without-a-report.md) (a model).

**Symptom.** After a backup of two boxes, another directory enrolled a third and revoked it. The operator restored the backup, and
repeated both commands. One box then made a step alone, and the third, enrolled again, had the models before and after it (2 of 2 runs).

**Cause.** The restored fleet has neither an entry nor a report of that box, so it looks like one that was never deployed.

**Not fixed.** No fix has been tried. Every id that is enrolled between a restore and its first round could be assumed to have reported.

**Test.** `test_revoked_box_of_another_directory_counts_after_a_restore` is expected to fail.
