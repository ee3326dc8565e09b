# A power cut after a disk's recovery emptied the frame store

**Found by** an independent test of the fixes to stored frames and ids (a model).

**Symptom.** After a read-only interval, a clean stop and a power cut, the labels of all 200 frames were `unknown`.

**Cause.** The deletion of `frames/incomplete` was not fsynced, so the next boot found the file.

**Fix.** The directory is fsynced after it. A boot that deletes the file does so when it creates its first segment.

**Test.** `test_deletion_of_the_incomplete_marker_is_synced`.
