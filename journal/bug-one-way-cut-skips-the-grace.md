# The close ignored uploads on a replica that no peer could call

**Found by.** An independent check of clients' requests under faults (a model).

**Symptom.** Packets from both peers to one follower's HTTP port were dropped. The follower stayed ready and kept its boxes,
but the round closed without a grace: 21 of 21 uploads in flight on it got `round_closed`.

**Cause.** The grace read only the replies to heartbeats. The follower's own requests had the same flags, and were discarded.

**Fix.** `OneWayPeers` keeps the latest request of each peer that does not answer. The grace waits for a new one, and counts
its uploads, backlog and failures. Other replicas relay its uploads, and the end of its requests counts as a failure.

**Cost.** During such a cut, a close starts up to 0.5 s later.

**Test.** tests/coordinator/test_cut_links.py and tests/coordinator/test_round_timer.py.
