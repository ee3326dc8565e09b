# One unreadable block stopped a replica at every start

**Found by.** An independent test of the coordinators (a model).

**Symptom.** On Btrfs, one flipped bit in an upload made the replica exit with EIO, and the other two waited
for it.

**Cause.** The scan of the segments, and the readers of etcd's log, the log record and the second record,
handled wrong bytes but not an error.

**Fix.** Each treats a media error as damage. The scan reads only a header's own blocks, so a bad block costs
only its own upload.

**Cost.** None.

**Test.** tests/coordinator/test_unreadable_blocks.py.
