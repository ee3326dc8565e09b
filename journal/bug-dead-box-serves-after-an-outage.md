# After a replica's restart or pause, it listed dead boxes as serving

**Found by** an independent test of the fixes of monitoring (a model).

**Symptom.** A box that had been dead for two minutes was `serving` on that replica, and `silent` on its peers.

**Cause.** A replica counts silence again from the end of its own outage, even if its peers took reports throughout.

**Fix.** While that keeps a box from being silent, the replica asks its peers every 4 s. A ready peer marks its silent boxes
with a trailing field of `AgedReport`, which 0.3.0 ignores. A box that no replica has heard from is `unknown`, until it
reports or the replica has been ready for 25 s. It cannot be `silent` at once, since a running box retries only every 20 s.

**Cost.** Up to seven transfers of each peer's last reports after an outage. `mirabel boxes` of 0.3.0 cannot read a list with an `unknown` box.

**Test.** `tests/coordinator/monitoring/test_outages.py::test_restarted_replica_adopts_the_silence_that_a_ready_peer_saw`
with `test_resumed_replica_asks_a_peer_which_boxes_are_silent` and `test_box_that_died_in_an_outage_of_all_replicas_is_not_serving`.
