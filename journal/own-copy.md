# The replicas keep the store, and etcd only orders it

## The problem

Raft assumes that a disk never forgets, and our fault model denies that. Releases 0.2.0 to 0.4.0 answered each new
way in which etcd's files could fail with another rule: vote-only members, rewound snapshots, retained databases and
trial runs on copies. They read etcd's private files, and no simulation covered them. Seven known issues remained.
In three, damaged files overwrote or stranded confirmed writes.

This entry supersedes the notes on a [damaged snapshot](bug-damaged-snapshot-stops-fleet.md), a
[running damaged member](bug-running-damaged-member-overwrites.md), [purged logs](bug-intact-log-behind-snapshots.md), a
[rebuild that overwrites](bug-rebuild-overwrites-intact-databases.md), an
[unchecked member](bug-member-unchecked-before-first-quorum.md), a [failed copy](bug-failed-copy-counts-as-intact.md), a
[hanging database](bug-hanging-database-blocks-a-restart.md) and a [hung member](bug-hung-member-never-replaced.md).
All have one cause: a leader sends its database unchecked, and that database was the only copy of the data.

## Options

The numbers of this table are a model's measurements, from a design study of 0.4.0.

| Option | Result |
| --- | --- |
| Keep patching | 6.7 round trips for a write at the leader and 2.3 for a read; 5.9 and 4.2 at a follower. About 4 of 9 open issues looked fixable |
| Stock etcd, with both corruption checks | One old disk beside a lagging member lost an acknowledged write in 3 of 3 runs. A linearizable read returned a changed byte in 2 of 2. The periodic check then stopped both intact members in 3 of 3 |
| NATS, ZooKeeper, dqlite, rqlite, PySyncObj | Judged from documents: each loses data to an old or damaged disk |
| [A Paxos store of our own](alternatives/paxos_store/), 339 lines | 1 and 2 round trips, in virtual time. No violation in 1,000 seeds of rounds (9,156 faults, 3,259 rounds, 13,878 receipts) or 1,000 of the store alone (6,253 faults, 25,617 writes). Random seeds found 5 of 8 planted bugs, and schedules the other 3. It lacks storage, HTTP and migration, about 1,100 more lines, and a slow leader needs work. Rejected: we use existing systems for what is not our idea |
| **etcd, and a copy in each replica** | Chosen. The study judged it on paper, and warned that it needs fencing and majority reads, which is most of Paxos. That was right |

## How the design changed on the way

**The plan was to save each confirmed entry with its term and revision, and to restart a current member as it is.**
Both parts were dropped, on paper:

- A set of entries cannot show that one state descends from another. If etcd forgets an entry and reuses its revision,
  and one copy is then lost, either of the other two may be the confirmed one. So the copy applies a log, with a running digest.
- Whether a member's log is whole can only be told by parsing it, since etcd takes a lost tail for a torn write.
  A member that never restarts cannot forget. So every start is a new member, and etcd runs without fsync.

That made learners unnecessary, because etcd's quorum no longer protects anything. Reseeding at every restart would have
removed joins too, but a replica in a crash loop would then stop its healthy peers.

**The import cannot simply run etcd alone.** `--force-new-cluster` discards the entries above the saved commit index, which
etcd does not sync. After a kill of all three members, all three imports lacked the last confirmed write. The import now
first appends the index that the replica had recorded. It is the only code left that knows etcd's formats.

**A hung disk.** With five replicas and one frozen file system, a restarted replica needed 65.6 s: a new member waits 10 s for
each member that hangs. Removing such members in the join made it 13.3 s. With three, a reseed waited 2.5 s for the hung
replica. It now refuses requests once a write has lasted 3 s, which took the restart from 9.5 to 7.1 s.
The same scenario showed that a close never asked a replica again that had refused while recovering, and waited for the hung one.

**Members that start together** wait 1 s for each other's bootstrap query. Starting them 0.1 s apart took a first start from 2.9 to 1.0 s.

## Results

Three replicas with the second record, on eight vCPUs of an Intel Xeon and loopback. Each figure is the median of a run, with
300 writes and reads at a follower and three restarts. The versions alternated. The hypervisor withheld 0.7 s of the machine's CPU time.

| | 0.4.0 | Own copy |
| --- | --- | --- |
| Write | 14.9, 18.6, 15.3 ms | 6.2, 6.1, 6.1 ms |
| Read | 6.5, 8.1, 6.6 ms | 2.1, 2.1, 2.0 ms |
| Restart of one replica | 0.68, 0.73, 0.65 s | 0.67, 0.67, 0.67 s |
| Restart of all, until a write | 0.94, 1.00, 0.90 s | 1.47, 1.73, 1.52 s |
| Lines in `coordinator/consensus` | 3,157 | 2,850, of which 243 are the import |

We expected the package to shrink far more. The repair of etcd's files is gone, but the state machine, its file and the fencing are new.

With the first megabyte of every etcd file overwritten on every replica of a fleet with 2 s rounds, two more rounds had committed after:

| The members were | 3 replicas | 5 replicas |
| --- | --- | --- |
| Running | 6.0 s | 13.6 s |
| Paused | 10.8 s | 10.5 s |
| Stopped, with their replicas | 5.1 s | 8.4 s |

No revocation or version was lost. [The last section](#the-simulation-random-faults-and-an-upgrade) has the simulation's and the random faults' totals.

The simulation finds all 17 planted bugs: 14 within 46 random seeds, and three by written schedules, of which 100 seeds had missed two.
Two more removals showed nothing, because another rule covers each: the check of a record's index, and the check of the promise in a
vote, without which the stopped member still fences. The same author wrote the protocol and the simulation.

Tests on real processes then found three faults outside the simulated protocol:

- A replica that ran on an empty directory left its second record unchanged until its recovery ended. When its disk returned, the record
  proved it current, and a seed dropped a confirmed revocation. The first save now changes the record's lineage. Doing that at any
  fsync was rejected: replicas that all boot without their disks, and so confirm nothing, must not invalidate them.
- After a seed that never joined, 0.4.0 still started on its own files. The next upgrade preferred the stale copy, lost five commits and
  deleted those files. `FORMAT` is now raised before the first copy. Raising it at the start would forbid going back from a partial upgrade.
- A join's timeout stayed at 5 s, so a store of 2.3 MB never crossed a link of 2 Mbit/s. It now doubles, and that replica is ready after 51 s.

## Limits

- Every restart transfers the store, and then etcd's log or snapshot. Each must arrive within 30 s.
- If a running etcd gives two replicas different valid records at one index, *and* a copy is lost before the repair, a seed may choose the
  unconfirmed branch. We know of no fault that makes a member which never restarts do that. The simulation forks only in seeds without a lost copy.
- What a replica knows of its peers' votes is now in memory only. After a restart of all, it can no longer contradict a wrong `trust-disk`.
- An upgrade pauses the rounds from when a majority has left 0.4.0 until the last replica has.

## The simulation, random faults and an upgrade

Each command is `python -m benchmarks.membership.NAME`.

`simulate_store` runs the protocol in virtual time, with an etcd that forgets, hangs and delivers damaged records.
In 1,000 seeds each with three and five replicas, none of 111,179 writes was lost, and every replica wrote again
within 18 s. `--planted-bugs` finds all 17.

`random_faults` kills real replicas, and rolls back, empties, damages and hangs their disks, while clients increment
a counter. `--partitions` also cuts single links. In 19 seeds on a busy machine, five of them with partitions, none of
22,116 acknowledged writes was lost or repeated, and writes resumed within 6.0 s.

`rolling_upgrade --old-source DIR` upgrades three TLS replicas and six boxes one by one from the release whose `src`
is `DIR`, under 120 requests/s, and checks the promises. In one run from 0.4.0, no receipt, commit or admitted request
was lost, and all replicas were ready 3.2 s after the last one stopped. A box does not serve while it restarts: 127 of
12,945 requests could not connect.
