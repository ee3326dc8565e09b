# After a read-only interval, labels reached other frames

**Found by.** Independent test of the box (a model).

**Symptom.** Ids that repeated while the disk was read-only were matched, after a reboot, with the earlier boot's
frames.

**Cause.** A segment left the store's list before its deletion failed, so the files stayed and the next boot loaded
them.

**Fix.** It leaves the list after its files are gone. The deletion is fsynced, and retried also while no request
arrives. Since [a later fix](bug-failed-fsync-empties-stored-frames.md), the repeats are recorded instead.

**Cost.** None.

**Test.** `test_ids_that_repeated_on_a_read_only_disk_are_recorded_later` in tests/box/storage/test_frames.py.
