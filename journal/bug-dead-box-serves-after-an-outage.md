# After a replica's restart or pause, it listed dead boxes as serving

**Found by** an independent test of the fixes of monitoring (a model).

**Symptom.** A box that had been dead for two minutes was `serving` on that replica, and `silent` on its peers.

**Cause.** A replica counts silence again from the end of its own outage, even if its peers took reports throughout.

**Fix.** While that keeps a box from being silent, the replica asks its peers every 4 s. A ready peer marks its silent boxes
with a trailing field of `AgedReport`, which 0.3.0 ignores.

**Cost.** Up to seven transfers of each peer's last reports after an outage. After an outage of all replicas, a dead box is
still not silent for 25 s (`tests/known_issues/test_monitoring_limits.py`).

**Test.** `tests/coordinator/monitoring/test_outages.py::test_restarted_replica_adopts_the_silence_that_a_ready_peer_saw`
and `test_resumed_replica_asks_a_peer_which_boxes_are_silent`.
