# Choosing the coordinator leader

A round must commit within 5 s of its end even if the leader dies then, so failover gets 1 to 2 s.

The usual recipe is a key with a lease. By etcd's constants it would take 2 to 3 s when the dead
replica also led etcd: an election, then the lease, which the new etcd leader extends, then an expiry
check every 0.5 s. We did not build it.

Instead the leader is the replica whose member leads etcd, which needs no second election. Alone that
would stall if the member is healthy and its replica hangs or is still recovering. So each ready
replica also holds a key with a 2 s lease, and only those can lead. The result is a median of 0.7 s;
[Fleet performance](../docs/fleet-performance.md#replicas) has the figures.

Each replica talks only to its own member, which forwards to the etcd leader. A list of endpoints
would need the client ports open between machines, and helps only a replica whose member is down,
which is not ready anyway.

Two details cost time before we saw them:

- On SIGTERM etcd transfers its leadership quickly, but then used all of the 1 s that we allowed it.
  We now allow 0.3 s.
- At log level `warn`, etcd logs every gateway request that has a client certificate.

## Five seconds without reads

With etcd 3.4.16, `benchmarks.rounds.leader_crash` failed two cases of four: one commit came 6.5 s after
the round's end, and one round counted 684 of 1,000 updates. An `upload_flood` of 100 boxes had commits
after 4.6 s and 7.1 s. In its logs, reads timed out for about 5 s after the crash.

etcd's changelog explains it: before 3.4.20, a new leader drops a `ReadIndex` that arrives before its first
commit, and the member that asked waits out its whole request timeout. Every receipt needs such a read, for
the revocation check. With 3.4.23 and nothing else changed, 12 cases of 12 passed. `make setup` now asks for
3.4.20 or later. A replica only warns about an older one, since the delay breaks no promise.
