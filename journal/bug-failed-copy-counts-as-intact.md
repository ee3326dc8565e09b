# A database whose copy could not be checked counted as intact

**Found by.** A lead from an independent test of the coordinators (a model).

**Symptom.** A member without a quorum could not copy its files. It kept running, and formed a quorum with a lagging peer that needed its
unchecked database. The test makes the copy fail with a dangling link; no disk was filled.

**Cause.** `_has_damaged_copy` returned false for any error. So did the check of a stopped member if etcd exited on the copy with ENOSPC.

**Fix.** A failed check stops a member without a quorum, as a timeout does. An exit that a fault of the machine explains is a failed check.

**Cost.** Such a replica waits, with `cannot run etcd`, until the fault ends or its peers have a quorum.

**Test.** `test_running_member_whose_files_cannot_be_copied_overwrites_no_database` and `test_copy_that_exits_on_a_full_disk_does_not_count_as_intact`.

**What remains.** An independent test of this fix (a model) measured that cost. With one replica down and 50 MB free on another, a restart of the
third ended the quorum until space was freed (2 of 2 runs). Before the fix, writes resumed after 3.6 s. The copy's etcd preallocates a 64 MB log.
No fix has been tried. `test_quorum_returns_beside_a_member_whose_files_cannot_be_copied` is expected to fail.
