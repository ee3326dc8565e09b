# One failed write emptied the stored frames

**Found by.** The project's own documents, which both admitted and denied it.

**Symptom.** After a moment with a full disk, every stored frame was gone.

**Cause.** An id that could not be written was forgotten. It might repeat a stored one, so the store was emptied.

**Fix.** Requests and marks stay in the queue and are written later. An empty file, which needs no free block, records
that ids are missing, so a restart meanwhile still empties the store. So do 10 minutes of failures, because the frames
may be what fills the disk. The files are also fsynced every second.

**Cost.** Labels are `dropped` while the store fails. Two fsyncs a second with stored frames.

**Test.** `test_frames_survive_a_full_disk_unless_ids_are_lost` in tests/box/storage/test_frames.py.
