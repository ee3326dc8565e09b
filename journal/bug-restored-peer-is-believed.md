# A restored copy and its original adopted each other's state

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A restore drill at a stopped replica's address made boxes serve an uncommitted version, which
halted the fleet. In the other direction, one heartbeat of a surviving replica made a restore hang with `lost
committed writes`.

**Cause.** Both hold the same secret, and only the replies of the membership protocol named their cluster.

**Fix.** Every request between replicas, and every heartbeat, names its cluster. Release 0.3.0 does not, so it
is verified through its membership status, and gets no head or call before that. Putting the cluster in the
credential was rejected, since 0.3.0 would refuse it during an upgrade.

**Cost.** One header and one field. A peer that was silent gets the head one heartbeat later.

**Test.** tests/coordinator/test_restored_peers.py.
