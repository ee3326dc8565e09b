# Replicas that answer heartbeats and cannot work

**Problem.** The only failure detector was the heartbeat, which a replica answers from memory. So
`status` stayed green while nothing could commit, and the protocol kept relying on broken replicas.

| Fault | Before | Cause |
| --- | --- | --- |
| A follower's disk hangs after it wrote the fence | No close in 200 s | It answered each new fence from memory, and was given uploads to sum again |
| The leader cannot connect out, or its disk hangs | Every round 30 s late | Followers deferred to any leader that answered them |
| A close takes a minute | Followers logged a lost catalog | After 30 s every replica closed too, and the losers read the old head's pruned catalog |
| A replica restarts while thousands of TLS boxes connect | Not ready for 26 s | Its requests timed out in the peers' handshake queue, which serves the newest first |

**Chosen.** One detector serves both the protocol and the operator. Each disk records the age of its
operations and its last write error, and writes a probe block every 2 s. Heartbeats carry that, the
state of the link to etcd and the last error of a close. `health.py` turns the heartbeats into the
choice of the closer and the reason why no round can commit. Only liveness depends on it.

| Option | Verdict |
| --- | --- |
| Hedge each sum after a fixed delay | Not built. A healthy sum of 6,000 updates from disk takes 6.7 s, and would be done twice |
| Abort every call to a replica that reports a hung disk | Not built. If all disks are slow, nothing ever finishes. A call is abandoned only while a majority of others is healthy |
| Have the other replicas sum a failed holder's share | Not enough. An upload without a receipt may be only on that holder, and the round would be skipped. A second fence without the holder needs no such case |
| Make a faulty replica "not ready" | Rejected. With every disk full, a booting bus must still read the current version |
| Rank handshakes by source address | Rejected. It fails on one host and behind NAT. Replicas offer an ALPN name instead, which the server finds by peeking at the ClientHello |

The reported form of the last fault (three new replicas, 1,000 boxes 5 s later) did not reproduce in
four runs with the replicas on one core. A harder one did: 2,000 TLS boxes boot while two replicas
share one core with three busy loops, and the third restarts. It was ready after about 26 s, logging
`no reply within 3.0 s`. With the ALPN rank it took 6 s and 5 s (one run before, two after).
