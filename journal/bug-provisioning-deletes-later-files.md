# `init` deleted files that were added after a killed attempt

**Found by.** An independent test of the fixes to the replicas (a model).

**Symptom.** After a killed `init`, the user put a dataset in the directory's `data`. The next `init` deleted it.

**Cause.** The mark of an incomplete attempt permitted deleting `data` and `records`, whatever they held.

**Fix.** Those directories are replaced only if they hold no file other than bootstrap marks.

**Cost.** None.

**Test.** `test_provisioning_keeps_files_that_were_added_after_a_killed_attempt`.
