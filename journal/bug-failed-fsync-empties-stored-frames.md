# One failed fsync, or one repeated id on a read-only disk, emptied the stored frames

**Found by** a review of the frame store (a model).

**Symptom.** After the disk had recovered, labels for all earlier frames were `unknown`.

**Cause.** Any failure to record an id scheduled the deletion of the store, although the process still knew the id.

**Fix.** The store keeps the records since the last fsync in memory. Linux drops the writes whose fsync failed, so they
are written again before the next one. Ids that a read-only disk refused stay in the queue. No search runs until both
are durable, and the file `incomplete` makes a restart in between empty the store. If that file cannot be created but
deletion works, the store is emptied as before.

**What remains.** A restart while fsync still fails empties the store, since the next boot cannot tell which ids were
dropped (`test_frames_survive_a_restart_while_fsync_fails`). So does an fsync that fails for 60 s, because one bad
file would otherwise stop all labels until it expires.

**Cost.** Labels are `dropped` for up to those 60 s. A failed fsync opens a new segment.

**Test.** The first two and the last two in tests/box/storage/test_frame_disk_faults.py.
