# Flat memory on a coordinator

**Problem.** In the one-hour soak a coordinator, which is a replica and its etcd member, grew from
305 to 382 MB between the second and the last quarter, and from 312 to 323 descriptors. Reusing the
running sums' arrays (8d0a065) had removed one cause. Were there others?

**Method.** `python benchmarks/resource_growth.py` plays 800 rounds of 2 s on nine real boxes, and
prints each process and each store by round. All figures are from three vCPUs that two or three runs
shared. So trainers were starved at times and rounds were skipped, and PSS moves by a few MB when
another run starts or ends. Each configuration ran once, unless a range is given.

## Where the memory was

The leader of 200 boxes after 22 rounds at 9e33323, with one step applied after the other:

| Step | PSS, MB |
| --- | --- |
| As it ran | 172 |
| `gc.collect()` | 161 |
| `malloc_trim(0)` | 126 |
| Empty the buffer pool | 124 |

No Python object leaked. Four things kept their highest peak, and one was still filling:

- **Arenas.** A close runs on any of eight threads, and each has its own arena. They held 129 MB, of
  which 42 MB were in use. `malloc_trim` does not shrink the top of a thread's arena.
- **Tracebacks.** A `StoreBlob` call to the slower peer is cancelled, and its traceback is a cycle
  that refers to the model. The collector counts objects, not bytes, and had not reached them.
- **The buffer pool** kept up to 64 MB per size. It matters only for uncompressed updates.
- **Connections.** aiohttp reuses the connection that has been idle longest. Periodic reports
  therefore rotate through all of a box's connections, and none ever reaches its idle timeout.
- **The blob cache** was limited to 16 MB, which a follower fills with deltas in 70 rounds.

The monitor's history was a wrong guess: it is 600 small samples and 30 summaries.

## Each change by itself

A replica's PSS in MB, with nine boxes:

| Change | Rounds 3-4 | 9-16 | 17-32 | 33-64 | Rounds skipped |
| --- | --- | --- | --- | --- | --- |
| None (9e33323) | 65 | 104 | 118 | 122 | 1 of 90 |
| A cache of four blobs | 79 | 116 | 119 | 126 | 3 of 64 |
| Collect, empty the pool and trim after each round | 61 | 89 | 97 | 104 | 19 of 64 |
| One arena | 59 | 78 | 81 | 85 | 19 of 64 |
| All three (54f065e) | 52 | 59 | 60 | 60 | 1 of 90 |

The cache's gain is below the noise here. Measured directly, the leader's went from 15.5 to 4.4 MB,
and a follower's from 6.7 MB and rising to 0.8 MB.

With 200 generated uploads of 2 MB a round, measured between rounds:

| Change | PSS after round 1 | After round 5 | CPU s per round, three replicas |
| --- | --- | --- | --- |
| None | 137-140 | 165-173 | 2.8-3.8 |
| One arena | 127-132 | 144-149 | 2.5-4.1 |
| The release after each round | 74 | 93 | 2.7-3.9 |
| All three | 68 | 74 | 3.3-4.8 |

So the release has a price, about 0.2 CPU s per replica and flood. The likely cause is that the next
round faults the pages in again. It runs a quarter of a period after a commit, when no download or
paced upload is due. A fixed mmap threshold, as the box's agent has, was not tried: every quantised
upload would fault in its 2 MB of decoded values.

Reusing the connection that was released last took nine boxes from 18 to 11 connections, once the idle
timeout of 240 s had passed. With 2 s rounds it gains nothing, because boxes fail over constantly.
That connector overrode two private members of aiohttp, so any release could have broken a new
installation, and it was deleted. We also deleted the subclass of uvloop's loop that makes a TLS connect
safe to cancel, and restored it: without it, 5 of 32 runs with killed replicas logged uvloop's tracebacks.
It overrides only the public `create_connection`.

## The result

| PSS, MB | Rounds 3-4 | 9-16 | 65-100 | 201-300 | 501-600 | 701-800 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica | 57 | 59 | 62 | 64 | 65 | 66 |
| etcd | 21 | 26 | 33 | 34 | 37 | 38 |
| Box | 44 | 46 | 49 | 50 | 51 | 51 |

That run (54f065e) committed 681 rounds. It had 5 late requests, while other benchmarks shared its
cores. With the new transport (00c4d0e), 200 rounds gave 55 MB in rounds 5-8 and 63 MB in 101-200. The
first 16 rounds of `soak` on ten boxes, at its real period, gave 55 to 57 MB from round 2 on.

Three vCPUs cannot train 200 boxes. Such runs reached 160 MB before and 69 MB after, but the second
skipped a third of its rounds, so they do not compare.

## etcd

Its first rise follows time, not rounds: Go's heap reaches its collection target of 43 MB after about
three minutes. That target was the same after 1, 25 and 35 minutes.

The Raft log does grow with rounds. It stays in memory until a snapshot, which etcd 3.4 takes after
100,000 entries. One member's RSS under writes of 650 bytes:

| `snapshot-count` | 4,000 writes | 8,000 | 12,000 | 16,000 |
| --- | --- | --- | --- | --- |
| 100,000 | 40 MB | 47 | 54 | 60 |
| 1,000 (chosen) | 41 MB | 45 | 45 | 46 |

The default would add about 170 MB in four months. The price is that a rejoin needs a snapshot after
eight days instead. After 7,100 writes on 3.4.23, a wiped replica rejoined in 0.9 and 7.0 s, and the
cluster restarted with one wiped disk in 2.9 and 3.1 s. Each kept the last write.

## Disks

No store is unbounded, but a soak of 30 rounds ends before most of them are full.

| Store | Limit | Reached |
| --- | --- | --- |
| The newest models and deltas | 32 and version 1: 73 MB | at version 33, by 2.2 MB a round |
| Every 32nd older version | at most 22: 48 MB | at round 720; 113 MB with the newest, after 681 commits |
| Manifests | 720, at about 130 bytes a box | at round 720: 2.95 MB, and constant from then on |
| etcd's WAL | two preallocated segments: 128 MB | at the start; no run was long enough to cut a segment |
| etcd's database | 1,000 revisions | not reached: 0.8 MB after 800 rounds |
| A box's models | two: 4 MB | at version 2 |
| A box's label log | 8 MiB | near round 230, at 7.6-7.9 MB. In `soak` it held 5.6 MB after 17 rounds |

## Boxes

A box's memory also rises to a plateau. In `soak`, a server's private memory steps from 9.2 to about
13.4 MB in its first surge and stays there through the next. The last boxes first surge in the second
quarter, which would explain the 1 MB between that quarter and the last. The trainer's example store
fills to at most 3 MB. Neither was changed here: a trim in the server would delay requests.
