# A replaced machine with an emptied disk displaced its stopped successor

**Found by.** The developers of earlier fixes (models).

**Symptom.** The old machine joined as a new member, and the peers removed the successor's intact one.

**Cause.** Only the old disk showed that the machine had been replaced.

**Fix.** The peer that adds a member at a new address records the former address in etcd, and refuses a former
address while a voter has another.

**Cost.** Moving back to a former address needs another host name or port in `etcd_peer_url`. Moves that a peer with
release 0.3.0 handled are not recorded.

**Test.** `test_replaced_machine_with_an_empty_disk_leaves_a_stopped_successor_its_member`.
