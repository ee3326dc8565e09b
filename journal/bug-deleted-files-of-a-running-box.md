# A running box lost later labels after its files were deleted

**Found by.** An independent test of the box (a model).

**Symptom.** After `labels/` was emptied, labels were `accepted` and never reached the disk or the trainer. After
`models/` was deleted, the box installed no further version. After `frames/` was, every label was `dropped`.

**Cause.** The writer kept appending to the unlinked segment, and a new segment would have had a number that the
trainer had passed. The two directories were created only at the start.

**Fix.** Before each append and after its fsync, the writer checks that its segment is still at its path and as long
as it was written. Numbers continue from those that the trainer may have read. The agent creates `models/` again, and
checks each round that its files exist. The stored frames drop a deleted segment with all older ones, since its ids
may have repeated theirs.

**Cost.** Four `stat` calls for each append of labels, and two for each stored frame.

**Test.** tests/box/storage/test_deleted_files.py, and `test_deleted_model_directory_is_restored`.

**What remains.** If a segment is deleted before any update has passed its labels, and the trainer does not hold them, they get no count. The box may be killed right after it
has answered `accepted`, so the count needs a second record before that answer. Neither way to keep one was built. An index of positions costs one more write for each append.
A hard link to each segment costs nothing there, but a deletion would then neither erase the frames nor free the disk until the box had run an audit.
