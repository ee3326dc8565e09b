# Rejoining from an old or empty disk

## The problem

Stock etcd lets a member with an old disk vote. With one lagging member it forms a majority that
lacks acknowledged writes. `test_stock_etcd_loses_an_acknowledged_write` shows a version key going
from 20 back to 1. A replica cannot tell whether its own disk is old, so every restart is affected.
The rules and the safety argument are in [docs/replicas.md](../docs/replicas.md).

## Options while the others have a quorum

| Option | Outcome |
| --- | --- |
| A boot counter that the peers remember | Rejected on paper: a snapshot taken during the last boot has the right count |
| Always remove, add as learner, promote | Chosen. In the logs it takes 0.2 to 0.7 s, so proving an intact disk current would save little |

The first version had two faults, both found by rereading it and not by random faults:

- It removed the old member before adding the learner. Two replicas of five could then be out at
  once, with commits on only two disks. Adding first uses etcd's one-learner limit as a lock.
- It required three of four peers to *have a quorum*. After two interrupted rejoins and one restart,
  two members have a quorum among three voters, so neither path applied and all three waited forever.
  Now a majority must answer and one must have a quorum. There is a test for this.

Promoting before removing would never shrink the cluster, but a crash in between leaves four voters
with two dead, so one replica's crash would stop a fleet of three.

A new member takes its id from the first peer that answers, matched by URL, and a lagging peer would
give it the *old* id. A user name in the peer URL makes it unique for each incarnation.

`strict-reconfig-check` is off, because it refuses the learner until every voter has been connected
for 5 s, and for as long as one of five is dead.

## Options without a quorum

Membership changes need a quorum, so a restart of the whole cluster needs something else. The logs
usually differ by an entry or two, so only one member can be shown to be current.

| Option | Outcome |
| --- | --- |
| `--force-new-cluster` on the best log | Rejected on paper: it drops entries beyond the local commit index, which can be acknowledged ones |
| Start only the majority with the best logs | Rejected on paper: the others must promise durably to stay stopped, and all must agree on the ranking |
| Each member copies the best log if its own is behind | Chosen. The rule is local, and a crash needs no clean-up |

The price is about 170 lines that depend on etcd's log format. We checked them with 3.4.23 and
3.5.16, also with a 70 MB database, a log of two segments, and a log that starts with a snapshot. A
restart of the whole cluster with a copy took 1.0 to 1.7 s, and 3 to 7 s with that database.

We first assumed that a majority of the other replicas is always enough to hear from. With five and
two old disks it is not, if those peers have restarted too. So this path waits for all of them.

## The progress counter

etcd acknowledges entries by itself, so no counter of ours can keep in step with it, and a periodic
one would accept any copy from its last period. So `progress_dir` holds etcd's log itself, and the
counter covers only uploads, fences and models. It is off by default because it needs a second
device. We did not measure the cost of its two fsyncs per group commit.

## Random faults

The current results are in [docs/replicas.md](../docs/replicas.md#measurements). To check the test
itself, we made a replica start its member on whatever disk it has, as stock etcd does.

| Fault schedule | Our procedure | With the procedure disabled |
| --- | --- | --- |
| Independent kills, pauses and disk faults | 48 seeds, none failed | 6 seeds, **none failed** |
| Also a fault that leaves the last writes on one disk | 30 seeds, none failed | 10 seeds, 4 lost writes |

So the first schedule showed only that replicas come back: the dangerous combination was too rare.

Six seeds (22, and 121 to 125) hit the 30 s limit in a run that shared its two cores with real-time
processes, where starting Python took up to 20 s. None reported a lost write. All six passed
unchanged on less busy cores.

## Left as it is

- A new member asks every peer for its membership and version, with timeouts that no flag sets. With
  one of five replicas paused, a rejoin took 26 s (3.4.23) and 33 s (3.5.16) on busy cores. Reading
  etcd's source showed that our 10 s catch-up timeout would have killed such a member every time.
- A learner that needed a snapshot took 7 s with 3.4.23, and 1.1 s with 3.5.16. That happens only
  after 6,000 entries; see [coordinator-memory.md](coordinator-memory.md).
