# After a read-only interval, labels reached other frames

**Found by.** Independent test of the box (a model).

**Symptom.** Ids that repeated while the disk was read-only were matched, after a reboot, with the earlier boot's
frames.

**Cause.** A segment left the store's list before its deletion failed, so the files stayed and the next boot loaded
them.

**Fix.** It leaves the list after its files are gone. The deletion is fsynced, and retried also while no request
arrives.

**Cost.** None.

**Test.** `test_frames_whose_ids_repeated_on_a_read_only_disk_are_deleted_later` in tests/box/storage/test_frames.py.
