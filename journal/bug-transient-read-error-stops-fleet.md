# A transient read error on two disks stopped the fleet

**Found by.** An independent test of the fixes to the replicas (a model).

**Symptom.** The storage of two replicas of three returned EIO for 12 s. Both then kept waiting and asked for a
restore, although every file was intact.

**Cause.** The fix for unreadable blocks recorded an error on etcd's files as damage until the process ended.

**Fix.** The replica reads the files again before each attempt to join. Once they are readable, the usual rules
decide whether the log may start.

**Cost.** A replica with an unreadable file keeps reading its etcd files while it waits for a quorum. A read
error on the second record still counts until the next restart, since that is read only at the start.

**Test.** `test_logs_that_are_readable_again_start_as_they_are` in tests/coordinator/test_unreadable_blocks.py.
