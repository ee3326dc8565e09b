# One failed write emptied the stored frames

**Found by.** The project's own documents, which both admitted and denied it.

**Symptom.** After a moment with a full disk, every stored frame was gone. After a first fix they still were after a
restart on a full disk, 10 minutes of failures, 100,000 requests, or any request on a read-only disk.

**Cause.** An id that could not be written was forgotten. It might repeat a stored one, so the store was emptied.

**Fix.** Requests and marks stay in the queue and are written later. Meanwhile their ids are looked up, since only one
that does repeat endangers a stored frame. That frame's record is overwritten in place, which needs no free block, and
its label is then `ambiguous`. After that the request may be dropped or lost to a restart. After 10 minutes of a full
disk the oldest sixteenth is deleted, since the frames may be what fills it, and no more until a write has succeeded.

A failed search emptied it too. It now gives `dropped`, or `ambiguous` for an id whose own record is unreadable.

[A failed fsync, a repeat on a read-only disk](bug-failed-fsync-empties-stored-frames.md) and
[a hung disk](bug-hung-disk-empties-stored-frames.md) were fixed later.

**Cost.** Labels are `dropped` while the store fails. A retry that a full disk separates from its first attempt makes
its label `ambiguous`. Two fsyncs a second with stored frames.

**Test.** `test_frames_survive_a_full_disk` and the next four, and `test_failed_search_deletes_no_frame`, in
tests/box/storage/test_frames.py.
