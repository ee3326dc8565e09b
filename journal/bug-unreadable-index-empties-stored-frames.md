# One unreadable index emptied the stored frames at a boot

**Found by** a review of the frame store (a model).

**How it showed.** With a read error in the oldest of three segments, the store opened with no frame. Labels for all of them were then `unknown`.

**Cause.** An id that cannot be read may repeat another, so the store deleted everything. But it can only repeat an id of an older segment.

**Fix.** The store loads its segments newest first. It deletes the unreadable one and those before it, as it does for one that is damaged while it runs.

**Test.** `tests/box/storage/test_frames.py::test_unreadable_index_loses_no_frame_of_a_later_segment`.
