# A peer with a hung disk kept a restarted replica from recovering

**Found by.** An independent test of the coordinators (a model).

**Symptom.** The restarted replica waited for as long as the disk hung, and no round committed.

**Cause.** The hung peer listed blobs that it could not prune, and recovery insisted on copying them from
their only holder.

**Fix.** A peer that recovery does not need counts as silent once a read fails, or none completes for 5 s. The
plan is then made again without it.

**Cost.** Such a restart takes 5 s longer than one beside a dead peer.

**Test.** `test_peer_with_a_failed_disk_counts_as_silent` in tests/coordinator/protocol/test_recovery.py.
