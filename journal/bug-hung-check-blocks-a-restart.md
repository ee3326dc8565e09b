# A peer's hung database check kept an intact replica from starting

**Found by.** Independent tests of the rebuild of damaged databases, and of the record of requests (two models).

**Symptom.** One replica's disk hung, in a fleet with an etcd snapshot. Another replica restarted with an intact, proven
disk, and reported `waiting for coordinator-0 to check its database` for as long as the disk hung. Three replicas committed
nothing. Of five, it stayed out although the others had a quorum.

**Cause.** A regression of [the check of a running member](bug-running-damaged-member-overwrites.md). The peer copied its
files on the hung disk with no timeout, and the starting replica waited for the result with none either. A member with a
damaged database waited in the same way for a peer whose check at startup hung.

**Fix.** A running member without a quorum is killed if the check of its copy takes over 5 s, so it cannot send an unchecked
database, and nobody waits for it. That records no defect: it restarts after the check of a stopped member. Whatever the
peer does, a starting replica treats it as silent after 15 s. A damaged member then rewinds its log as for any silent peer.

**Cost.** A restart beside a hung disk took 9.5 to 11.2 s in five runs on busy cores. A member whose check is only slow is
restarted.

**Test.** `test_proven_majority_restarts_while_the_check_of_a_running_peer_hangs`,
`test_intact_member_starts_although_a_running_peer_never_ends_its_check` and
`test_member_rewinds_for_a_peer_whose_check_hangs_as_for_a_silent_one`.
