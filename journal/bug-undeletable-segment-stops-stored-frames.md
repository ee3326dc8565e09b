# One undeletable segment stopped the stored frames

**Found by** a review of the frame store (a model).

**Symptom.** While an expired segment could not be deleted, no frame was stored and every label was `dropped`. If that
happened at a boot, as on a read-only disk, the store was emptied later.

**Cause.** Deletion came before every write and search, oldest first. The order matters: if a later segment goes first,
the next boot loads the old one without the record that its ids repeated.

**Fix.** The segment gets an empty, fsynced `.deleted` file. No boot loads it, its bytes still count against
`bytes_max`, and its deletion is retried every minute. A failed deletion no longer stops the store from opening.

**What remains.** The store still stops if undeletable files fill `bytes_max`, or if it is full and a second segment
cannot be deleted before its expiry. Skipping that one frees no byte either, so a moment in which every deletion fails
would empty a full store. `test_full_store_continues_with_two_undeletable_segments` shows it.

**Cost.** An earlier release ignores `.deleted` files. If one exists, empty `frames/` before a downgrade.

**Test.** `test_new_frame_is_stored_although_an_expired_segment_cannot_be_deleted` and the next three in
tests/box/storage/test_frame_disk_faults.py.
