# One failed fsync, or one repeated id on a read-only disk, emptied the stored frames

**Found by** a review of the frame store (a model).

**Symptom.** After the disk had recovered, labels for all earlier frames were `unknown`.

**Cause.** Any failure to record an id scheduled the deletion of the store, although the process still knew the id.

**Fix.** The store keeps the records since the last fsync in memory. Linux drops the writes whose fsync failed, so they
are written again before the next one. Ids that a read-only disk refused stay in the queue. No search runs until both
are durable, and the file `incomplete` makes a restart in between empty the store. If that file cannot be created but
deletion works, the store is emptied as before.

After 60 s the store syncs a temporary file. If that fails too, it keeps its frames and retries, and they still expire.
Otherwise one file is at fault, and each index with unsynced records is replaced by a synced copy. The store is emptied
only if that copy fails.

**What remains.** A crash while fsync still fails, or a clean stop while every fsync does, empties the store
(`test_frames_survive_a_restart_while_fsync_fails`).

*Attempt.* A boot that found `incomplete` synced every segment and kept it. That test then passed, but
`test_repeat_that_a_failed_fsync_dropped_is_not_forgotten` and
`test_frame_whose_id_repeated_on_a_full_disk_gets_no_label_after_a_restart` failed: a label could reach another frame.
The change was undone.

*No fix exists for a crash.* Take two runs that differ only in the id of one frame, answered while the disk dropped
writes. In one it repeats a stored frame's id. Both leave the same disk, and that run must refuse the stored frame's label,
so both must. This holds for each stored frame. It also holds for a clean stop on a disk that keeps no write.

*A clean stop* writes its ids once more, and replaces the unsynced indices without waiting 60 s. The frames then survive
if the disk has recovered or only an index file fails (`test_clean_stop_records_the_ids_of_a_failed_fsync`).

An independent test (a model) found that emptying the store after a failed copy bypassed the queue, which then stored frames whose ids repeated
deleted ones. Their labels reached the wrong frames. The queue now does that deletion
(`test_repeat_of_an_id_in_an_unreplaceable_index_has_no_frame`).

**Cost.** Labels are `dropped` for 60 s if one file fails, and otherwise until the disk recovers. A failed fsync opens a new segment.

**Test.** tests/box/storage/test_frame_disk_faults.py: the first two, and those with `fsync` in their names.
