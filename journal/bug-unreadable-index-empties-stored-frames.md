# One unreadable index emptied the stored frames at a boot

**Found by** a review of the frame store (a model).

**How it showed.** With a read error in the oldest of three segments, the store opened with no frame. Labels for all of them were then `unknown`.

**Cause.** An id that cannot be read may repeat another, so the store deleted everything. But it can only repeat an id of an older segment.

**Fix.** The store loads its segments newest first. A first fix deleted the unreadable one and those before it, so one failed read of the newest index still lost everything. Now they stay, count against `bytes_max` and expire, but give no frame until the index has been read. The first search retries that, and later ones once a minute. They are deleted only if the files' sizes cannot be read either, or if ids must be marked as repeated while the index is unreadable.

**Cost.** Labels for those frames are `unknown` while the index is unreadable.

**Test.** `tests/box/storage/test_frames.py::test_unreadable_index_loses_no_frame_of_a_later_segment`, and `test_older_frames_survive_one_failed_read_of_the_newest_index_at_boot`.
