# A box took a replica's wait for its link's rate

**Found by** an independent test of the limits (a model).

**Symptom.** After a round in which the replicas kept uploads waiting for 10 s, boxes stopped training up to two thirds of a round early, for three rounds.

**Cause.** An upload's duration omitted only its time without progress, and the replica's interim replies counted as progress.

**Fix.** A replica sends those replies only while it is not waiting for the box's bytes. So an interval in which the box received bytes, and had none acknowledged, is omitted too.
The kernel's own time with unacknowledged data was not used: behind a proxy that splits the connection, it would show a slow link as a fast one.

**Test.** `test_a_replicas_wait_is_not_measured_as_transfer_time`.
