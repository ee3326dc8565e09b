# Believing etcd only where a majority agrees

## The problem

Release 0.2.0 took the second record as proof that etcd's files were whole. It proves only that the
directory is not an old copy. Each of these was reproduced with real processes, and is now a test in
`tests/coordinator/consensus/test_damage.py`.

| Fault | 0.2.0 |
| --- | --- |
| Two replicas commit while the third is down. One loses the tail of its log, and restarts beside the third | The commit is gone. etcd repairs a zeroed tail in silence, and the note of the log's length was up to a second late |
| A replica reaches its peers' etcd port, but not their API | Ready, with a database that nothing had checked |
| A value changes in the database of a running member | Never noticed |
| A member with a damaged database leads one that needs a snapshot | The two outvote the intact replica, which is replaced. **All three end with the wrong value** |
| A disk is copied just before a write, and restored just after | It starts as a voter |

The fourth was not reported. We found it while asking how two different databases can be told apart.

## Options

| Option | Outcome |
| --- | --- |
| Never restart on the second record alone | Safe, and the smallest change. But a power cut with one replica dead would stop the rounds, which is what the record is for |
| Compare the database's applied index with the log | Rejected on paper: etcd writes the database up to 100 ms after it acknowledges |
| A majority notes "index N is committed", whether or not its members have it | Rejected on paper: a lagging replica could then not restart, even beside one that has the entry |
| etcd's `HashKV`, for each result or periodically | Tried. The JSON gateway of 3.4.16 and 3.4.23 answers 404, and has only `Hash`, which covers each member's private state. 3.5 has it. It also reads the whole history each time, and cannot say which of two members is wrong |
| etcd's corruption checks | Rejected on paper. The initial one stops whichever member starts last. The periodic one raises an alarm that stops the whole cluster. Neither comes before a read |
| A checksum inside each value | Rejected: 0.2.0 could not decode the values during a rolling upgrade |
| Parse the database file before the start | Rejected: a second private format. A copy run with `--force-new-cluster` took 0.2 s |
| Each result is read again by a majority, which first saves the end of its log. A second key holds each value's checksum | Chosen |

One exchange does both jobs. It puts the result in a majority of the databases, and makes each of those
replicas notice a shorter log later. The check of the whole database is the same exchange, for all keys.

etcd reports a commit index before it has synced the entry. A record that ran ahead of the log would
make a power cut look like damage on every replica at once. So the replica completes one linearizable
read first, which a later batch of etcd's Raft loop answers.

## What it costs

`python -m benchmarks.rounds.full_fleet --boxes 1000 --round-period 20 --rounds 2 --tls --compressed`, with
two replicas of three on two busy vCPUs. Each cell has the two rounds of one run.

| | Replicas' CPU, s | Median time to a receipt, ms | Commit after the round's end, s |
| --- | --- | --- | --- |
| No confirmation | 18.6, 17.0 | 379, 725 | 0.32, 0.39 |
| With it | 19.6, 17.2 | 808, 931 | 0.47, 0.34 |
| With it, and receipts written every 200 ms instead of 50 | 18.4, 16.5 | 612, 820 | 0.37, 0.38 |

The last row is within the noise, so the interval stayed.

Reads and writes are batched by time, so their number does not grow with the fleet. At 100 uploads a second on
two replicas (`--boxes 1500 --round-period 45`, two runs each) a round took 50.4 and 51.6 s of CPU time, and 47.8 and
47.8 s without confirmation. With 6,000 boxes, the store's and the peers' clients together held 6% of a profile's samples.

### Round trips

The real cost showed only with 60 ms and 1% loss between the replicas. A confirmed read on a follower took up
to eleven round trips, since each of its five etcd reads asked a quorum. With 40 real boxes, five rounds each:

| | Median upload, s | Commit after the round's end, s | From etcd's quorum to ready, s |
| --- | --- | --- | --- |
| At first | 2.6-3.4 | 4.2-5.9; 7.6 after the leader's crash | 7.3 |
| With both changes below | 1.6-1.7, with 1,000 boxes | 2.8-3.7 | 4.7 |

- A read at a given revision is local, unless the member has not applied that revision.
- The log is recorded only if the result holds a write that the record does not cover. Before, any
  write to any key forced it.

The closer then also summed the variants at once instead of in turn, which took 0.5-0.7 s instead of 0.7-1.5.
The receipt register's write is still confirmed, although only its read decides anything.

## Left as it is

- An entry that nobody confirmed, such as a lease's, is in the log record after at most 0.5 s. If a
  damaged log loses one sooner, members can diverge. Their reads then fail, and the odd one is replaced.
- A member whose database is damaged while it runs can send it as a snapshot before anything reads the
  key. The checksums then stop both members, and a restore is needed. No wrong value is returned.
- A flipped revision number, or a key that 0.2.0 wrote, has no checksum. Two such databases that differ
  wait for a third.
