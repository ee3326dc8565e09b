# A database whose copy could not be checked counted as intact

**Found by.** A lead from an independent test of the coordinators (a model).

**Symptom.** A member without a quorum could not copy its files. It kept running, and formed a quorum with a lagging peer that needed its
unchecked database. The test makes the copy fail with a dangling link; no disk was filled.

**Cause.** `_has_damaged_copy` returned false for any error. So did the check of a stopped member if etcd exited on the copy with ENOSPC.

**Fix.** A failed check stops a member without a quorum, as a timeout does. An exit that a fault of the machine explains is a failed check.

**Cost.** Such a replica waits, with `cannot run etcd`, until the fault ends or its peers have a quorum.

**Test.** `test_running_member_whose_files_cannot_be_copied_overwrites_no_database` and `test_copy_that_exits_on_a_full_disk_does_not_count_as_intact`.

**A second bug.** An independent test of this fix (a model) measured that cost. With one replica down and 50 MB free on another, a restart of the
third ended the quorum until space was freed (2 of 2 runs). The copy's etcd preallocates a 64 MB log. Now a running member whose check fails
keeps running if every peer that has just started answers, and no peer that answers is damaged or behind its snapshot: it sends those only entries.
Writes resumed after 4.1 s. See `test_quorum_returns_beside_a_member_whose_files_cannot_be_copied` and
`test_unchecked_member_runs_only_beside_peers_that_need_no_database`.

**What remains.** If the nearly full replica is the one that restarts, or its peer is behind its snapshot, it still waits for space.
The same exception was not tried for a stopped member, whose database no read has verified since its start.
`test_member_whose_files_cannot_be_copied_restarts_beside_a_dead_one` is expected to fail.
