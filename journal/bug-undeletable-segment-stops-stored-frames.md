# One undeletable segment stopped the stored frames

**Found by** a review of the frame store (a model).

**Symptom.** While an expired segment could not be deleted, no frame was stored and every label was `dropped`. If that
happened at a boot, as on a read-only disk, the store was emptied later.

**Cause.** Deletion came before every write and search, oldest first. The order matters: if a later segment goes first,
the next boot loads the old one without the record that its ids repeated.

**Fix.** The segment gets an empty, fsynced `.deleted` file. No boot loads it, its bytes still count against
`bytes_max`, and its deletion is retried every minute. A failed deletion no longer stops the store from opening.

Skipping a segment frees no disk space, so a moment in which every deletion fails could empty a full store. It therefore skips
a second or later one only after it has deleted a newer segment's data file. That segment's index stays until its turn.

An independent test of this fix (a model) showed that the store still stopped, at 39% of `bytes_max`, if nearly all segments
were undeletable: no later data file was left to delete. A record counts as 256 bytes but takes 40, so a skip frees the
difference. The store now also skips if its files leave a sixteenth of `bytes_max` free, and a new file can be deleted. On a real box
with all but one segment immutable, 20 of 20 new labels were accepted, also after a restart, at `sample_fraction` 0.1 and 1.

**What remains.** The store stops if undeletable files and the newest segment fill fifteen sixteenths of `bytes_max`, or if it
is full and no file can be deleted. It must not exceed `bytes_max`.

**Cost.** An earlier release ignores `.deleted` files. If one exists, empty `frames/` before a downgrade.

**Test.** `test_new_frame_is_stored_although_an_expired_segment_cannot_be_deleted` and the next three, and the others with `undeletable` in their names, in
tests/box/storage/test_frame_disk_faults.py.
