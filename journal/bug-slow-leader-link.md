# A slow link on the etcd leader's replica stopped every receipt and commit

**Found by.** An independent test that checked a record of clients' requests (a model).

**Symptom.** With 350 ms each way on the leader's link, three replicas gave no commit and no receipt in 60 s. With 200 ms they gave one of each.

**Cause.** Raft's heartbeats still arrived regularly, so no election started. Every read of the two healthy replicas passed through the leader, and timed out.

**Fix.** Such a leader [transfers the leadership](../src/mirabel/coordinator/consensus/README.md#other-rules) to a peer with much faster links.
In one run each, the same minute then had 4 commits and 79 receipts at 350 ms, and 4 and 104 at 200 ms. A round trip of 400 ms between all replicas caused no transfer.

**Cost.** Each member answers one more status request a second, and the leader one more read. The replicas have a new route, `round-trip`;
a replica of an earlier release neither transfers the leadership nor receives it.

**Behind a proxy.** The handshake ends at a TCP proxy, so with 150 ms each way behind one the slow replica led for good. The leader now also sends each peer's etcd member a TLS `ClientHello`, and
takes the time until the reply from the kernel. A request to the API port would have counted the wait for a busy replica, and moved the leadership in a flood.
The check that precedes the measurement now takes two reads: one alone took 0.1 s in every check of a run, on a round trip of 0.3 s.

**What remains.** With 600 ms each way no write succeeds, and the reseed after the stall timeout comes before three checks have ended.

Independent tests (models) left two more limits as leads, and did not show either as a broken promise:

- With 100 ms between the peers and a leader at 370 ms, no transfer occurs. The successor's round trip must be at most a quarter of the leader's.
- The transfer may choose a replica with a hung disk, since the leader compares only round trips.

**Test.** `tests/coordinator/consensus/test_slow_leader.py`, whose delays are simulated, and `test_slow_leader_behind_a_proxy.py`.
