# One retry on a read-only disk discarded all waiting frames

**Found by** an independent test of the fixes to stored frames and ids (a model).

**Symptom.** After the disk recovered and the box restarted, the labels of 200 frames with unique ids were `unknown`.

**Cause.** The box tried to empty the store, and dropped the waiting frames because they might repeat a deleted id.
The deletion had failed.

**Fix.** They are kept if the deletion fails with EROFS and the store still has every segment.

**Test.** `test_ids_that_repeated_on_a_read_only_disk_are_recorded_later`. It expected the repeats to lose their
frames, and now expects each exact frame.
