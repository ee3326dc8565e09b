# Injecting faults on one machine

## Problem

Every event of a scenario must act on real processes, disks and sockets, without root, and without
the product knowing about scenarios. An injection must not disturb anything beyond its target, or
the checker reports violations that the harness caused.

## Partitions

Each replica has one advertised address for all peers, and etcd's peer traffic is always encrypted. A
proxy in front of a replica sees where a connection goes, but not where it comes from.

| Option | Result |
| --- | --- |
| Network namespaces or firewall rules | Need root |
| One proxy per ordered pair | etcd stores one peer URL per member for the whole cluster |
| Block only the traffic into the isolated replica | Not a partition: its own connections to the others carry replies |
| Find the source in `/proc/net/tcp` | Lists every socket on the machine, 50,000 in a full-size run |
| **Ask `sock_diag` for the one socket's inode, then find its process (chosen)** | One system call and a scan of the coordinators' descriptors, only during a partition |

Only the last was built. Outages hold bytes instead of resetting connections. That is harsher: the
sender learns nothing until its own timeout, and stale messages arrive after the outage.

## Slow links

A rate limit in the proxy is not enough. A sender's buffer grows with the segment size, and
loopback's 64 kB segments let it take a whole 2 MB update at once. The proxy's listener now
advertises 1,400-byte segments and a small window. It delivers 0.50, 8.01 and 100.2 Mbit/s when set to
0.5, 8 and 100; before it allowed for timer slack, the last was 80.

## Old disks

A copy of a directory that is being written is not a state that any crash could leave. Stopping the
node for the whole copy would be an unplanned pause, for as long as it takes to copy etcd's 128 MB of
preallocated log and a round's uploads. So the first pass copies the running node, and the second,
with the node stopped, links every file whose ctime is older than the first pass and copies the rest.
On a box only the agent and trainer stop, because the server writes nothing.

The first version used a plain file copy, and caused violations itself: seed 15 twice had late
answers at 23.7 s, with up to 40 ms of send lag. I suspected the history's compression thread, then
a crash at that time. `perf` showed the copy spending 0.5 s zeroing pages in the kernel as it read
the preallocated log. Copying only data extents cut each copy from 133 MB to 11 MB, and the kernel
time left the profile.

## Dead trainers

A box's supervisor restarts a killed trainer after 0.1 s, so a plain SIGKILL would test almost
nothing. The supervisor is stopped for the event's duration.

## What the first chaos runs found

Fourteen seeds broke none of P2 to P5. They found:

- Late answers on every box 0.3 to 0.9 s after an overload began, 36 to 65 per run on seed 1. My
  first guess was CPU contention between runs, but it repeated on idle cores. The batch plan did not
  count the gap between batches.
- Refusals that took 247 ms after a paused box resumed, behind connections that clients had abandoned.
- A background read that outlived the etcd session at shutdown. The benchmark fails a seed for any
  traceback in a log, which is how this appeared.

Other seeds showed an update counted in two rounds. An update did not name its base version, so two
forced uploads without new training could have the same bytes. The format changed, and the check did
not.

## Damaged files, hung disks and progress

The first chaos runs passed a cluster that was stuck for most of a run, as long as it was ready 60 s after
the end. Now a round must be decided after every period of faults.

| Fault | Options | Chosen |
| --- | --- | --- |
| A hung disk | FUSE or a frozen loop device need privileges, and `LD_PRELOAD` misses etcd's raw system calls | Python's sync and block calls wait, and the member is stopped or left running. Neither is a process in uninterruptible sleep |
| A compacted log | Writing 6,000 entries takes CPU from the boxes | etcd snapshots every 10 entries. A restarted member then has only the log since its snapshot |
| A damaged file | A uniform choice among files would nearly always hit a blob | A directory first, then a file, then an offset in its written part |

The first 84 runs with these faults had late requests in 28. Those that we looked at all fell inside a
`cpu_shortage` with stops of 2 to 6 ms, yet were up to 85 ms late: the runner's event loop sent both
signals, and was sometimes busy in between. With the signals sent by a process of their own, two machines
went from 7 failures in 32 seeds to none. A third still failed 16 of 16, all on P1, while its hypervisor
stole a fifth of its time. We stopped using it for chaos runs, and the benchmark now prints stolen time.

## The runs for 0.2.0

At d619db4, seeds 0 to 199 all passed on the metered device. The release's code did not repeat that. Every
failure below broke only P1. No failed seed was run again; each experiment has its own
seeds. A run has two vCPUs unless stated, and stolen time is per vCPU and run.

| Code | Device | Seeds | Failed | Late requests | Stolen: median, most |
| --- | --- | --- | --- | --- | --- |
| 6e7c847, a trial on one vCPU | metered | 1001 | 0 of 1 | 0 | 0.2 s |
| The same | native | 1000 | 1 of 1 | 15 | 0.4 s |
| 856db2c | metered | 0-199 | 5 of 200 | 22 | 0.5 s, 6.5 s |
| 856db2c | native | 200-239 | 35 of 40 (not 200, 201, 218, 220, 233) | 1,153 | 0.1 s, 0.8 s |
| 856db2c, eight vCPUs a run | native | 240-255 | 1 of 16 (245) | 1 | 0.5 s, 1.0 s |
| 856db2c, servers at real-time priority | native | 260-277 | 0 of 18 | 0 | 0.1 s, 2.6 s |
| 0f5c1c6, and the sampler sleeps | metered | 300-499 | 6 of 200 | 14 | 0.2 s, 3.8 s |
| The same | native | 500-539 | 4 of 40 | 2,433, and 12 lost | 0.1 s, 0.3 s |

The native failures recurred every 4.2 s. We suspected the ends of rounds, but the times matched the
runner's resource samples. That thread read every process's PSS at real-time priority for about 0.2 s, and a
native server, unlike a metered one, has normal priority. The sampler now sleeps for 20 ms after each
process. The benchmark is the only check of that change. Real-time priority for native servers also removed
the failures, but on a bus it would starve the agent.

These failures remain. The last column is what coincided with them, not a proven cause.

| Seed | Late | Stolen, s | Circumstance |
| --- | --- | --- | --- |
| 26, 114, 185 | 2, 1, 1 | 0.4, 4.6, 1.5 | `cpu_shortage` on the box, near a resource sample |
| 412, 416, 431, 442, 464 | 2, 7, 1, 2, 1 | 3.8, 2.6, 1.1, 0.1, 0.1 | `cpu_shortage` on the box |
| 6 | 2 | 6.5 | 18 ms of send lag |
| 164 | 16 | 0.2 | 0.15 s into a surge of 360 requests/s; the box logged `slowdown` |
| 366 | 1 | 0.2 | A coordinator was restarting on the same vCPUs |
| 521, 525 (native) | 79, 6 | 0.2, 0.2 | Within 0.1 s of the end of the box's pause |
| 526 (native) | 40 | 0.3 | `throttle` on the box |
| 531 (native) | 2,308, and 12 lost | 0.1 | For 3 s after a pause of 2.4 s, throttled to 48%, during two surges |

Three rolling upgrades from 9b64863 to 856db2c passed, one with `--boxes-first`. They kept 457 receipts and
69 commits, and 2, 1 and 2 requests were reset by a box that had stopped admitting. The hypervisor stole
4.3%, 0.2% and 2.7% of the CPU time.

## Damage while a peer is away

The random damage of 0.2.0's 240 runs found neither fault of [confirmed-results.md](confirmed-results.md). We ran
each new schedule on 0.2.0 too, to see whether it could fail. The first three did not.

| Schedule | 0.2.0 broke P2 to P4 in | This release |
| --- | --- | --- |
| One kind of file at a random time while a peer lags, with chaos | 0 of 20 | 0 of 60 |
| Within 10 ms of a commit, and partitions of the API alone | 0 of 32 | 0 of 32 |
| Once the history has the commit, and with drifts so that rounds have updates (`--damage`) | 0 of 32 | 0 of 16 |
| `--only etcd_log`, seeds 4000-4015 | **5 of 16**, all with the second record | 0 of 16 |
| `--only etcd_database`, seeds 4016-4031 | 0 of 16 | 0 of 16 |

A commit that nothing has observed can be lost and made again without a trace, which is why the second
schedule was too early. Other faults seldom leave a commit on exactly two disks, so `--only` is the sharper
check. No schedule reproduced the damaged database on 0.2.0; only the tests do. Five of the last 32 runs of this
release failed on tracebacks from uvloop, while [its subclass](coordinator-memory.md) was deleted.

Seeds 5000-5199 of `--damage` had 6.3 million requests, 877 commits and 557 damaged files: 156 etcd logs, 145
databases, 60 snapshots, 80 log records, 63 blobs, 36 second records and 17 upload logs. Members were replaced
312 times, and the final stores were always equal.

| Runs | Violation | Cause |
| --- | --- | --- |
| 5198 | P2 `not_on_majority` | A model file was damaged, one replica had missed it, and its other holder was down. Both became ready on their second records, and for 4 s named a version that neither could deliver. Nothing was lost. A replica now waits for that file: `test_replicas_wait_for_the_last_copy_of_the_current_model` |
| 22 | P1, 92 late requests | The hypervisor stole 0.3 to 10.8 s per vCPU in these, against 1.4 s in the median run. Not investigated further |
| 5102 | P5, more requests unserved during a trainer's pause | [The checker's fault](bug-p5-blames-trainer-for-boot.md) |

After that fix, seeds 6000-6139 broke none of P2 to P5, and 18 of them had 82 late requests in all.

The series that the manual then gave ran at 483f951, before the [wake-ups in an overload](short-memory.md). The checker reported a
collapse in nine of its runs. In seven (7042, 7048, 7057, 7133, 7167, 7190, 7197) a box had crashed and restarted within one second, and
was waiting for the coordinators with no model, as it must. The checker took the answers from before the crash for its return.
With that corrected, their stored histories show no collapse. The other two are 7173, with 22 s stolen, and 7143, which answered 4 of 6
requests a second in one window and was not investigated.

## The series of release 0.2.0

These runs were four at a time on each of twelve 8-vCPU AMD EPYC virtual machines, with rounds of 4 s.
**P1 did not hold in 10 of the 240.** No run had another violation or a traceback.

| `--device` | Seeds | Requests | Commits | Failed runs | Late, lost | Longest time from a fault's end to a decided round: median, worst |
| --- | --- | --- | --- | --- | --- | --- |
| `metered` | 300-499 | 5.8 million | 1,283 | 6 of 200 | 14, 0 | 3.1 s, 8.1 s |
| `native` | 500-539 | 1.1 million | 201 | 4 of 40 | 2,433, 12 | 4.0 s, 9.4 s |

- Five of the six metered failures were on a box under `cpu_shortage`.
- Three native failures began as a paused box resumed. In the worst, seed 531, the boxes were also
  throttled to 48% during two surges. They had 2,308 late and 12 lost requests in 3 s.
- A host that stops a vCPU for longer than a box's slack also breaks P1; see [scheduling](../docs/scheduling.md).
  The benchmark prints each run's stolen time per vCPU: 0.2 s in the median of the metered runs, and 3.8 s
  at most. Seven of the ten failed runs had at most 0.3 s.

The metered runs had these faults:

| Fault | Count |
| --- | --- |
| Coordinator crash: disk kept, empty, old, damaged | 505, 53, 49, 97 |
| Hung disk of a coordinator | 510 |
| Box crash: disk kept, empty, old | 81, 66, 80 |
| Trainer crash | 141 |
| Pause: coordinator, box, trainer | 289, 160, 73 |
| Partition | 513 |
| Clock skew: coordinator, box, trainer | 105, 69, 26 |
| `bad_update`, `cpu_shortage`, `offline`, `report_delay`, `slow_link`, `throttle`, `upload_flood` | 200 each |

## Notes on seeds 7000-7199 and 500-539

- A host that stops a vCPU for longer than a box's slack breaks P1; see [scheduling](../docs/scheduling.md). The benchmark prints each
  run's stolen time per vCPU. It was 0.8 to 27 s in the 27 runs, 22 s in the one with 108 late requests, and 19 s in the one
  that missed the limit of 15 s for a round.
- The native failure is seed 531, in which throttled boxes resume from a pause in a surge. Only 0.4 s was stolen.
- Two runs broke the rule against a collapse of throughput, for one window each.

## The series before replay and worker processes

| Options | Seeds | Requests | Commits | Runs with late requests | Late requests | Longest time to a decided round: median, worst |
| --- | --- | --- | --- | --- | --- | --- |
| `--damage` | 7000-7199 | 6.4 million | 864 | 27 of 200 | 227 | 4.2 s, 15.1 s |
| `--only etcd_log` | 4000-4015 | 420,000 | 116 | 1 of 16 | 1 | 4.1 s, 8.6 s |
| `--only etcd_database` | 4016-4023 | 210,000 | 70 | 0 of 8 | 0 | 3.3 s, 4.9 s |
| `--device native` | 500-539 | 1.1 million | 186 | 1 of 40 | 82 | 3.4 s, 9.4 s |

A host that stops a vCPU for longer than a box's slack breaks P1. In the 27 runs, 0.8 to 27 s were stolen from
each vCPU. In the native one, only 0.4 s was: throttled boxes resumed from a pause in a surge. Two runs also
broke the rule against a collapse of throughput, for one window each.

The series that the manual then gave came after both. Its hosts stole less time (a median of 1.2 s a run), so
its fewer late requests are not all the scheduler's gain. The two `--only` rows were not repeated.

## The series of release 0.3.0

These runs were four at a time on shared 8-vCPU virtual machines, with rounds of 4 s. None broke P2 to P5, lost an admitted request or
logged a traceback, and the replicas' stores always ended equal. **P1 did not always hold.**

| Options | Seeds | Requests | Commits | Runs with late requests | Late requests | Longest time to a decided round: median, worst |
| --- | --- | --- | --- | --- | --- | --- |
| `--damage` | 8000-8071 | 2.3 million | 286 | 2 of 72 | 4 | 4.4 s, 12.3 s |
| `--device native` | 8072-8095 | 670,000 | 115 | 0 of 24 | 0 | 3.4 s, 7.8 s |

These runs predate the last changes of 0.3.0. Three earlier series of that release had more late requests:

| Options | Seeds | Runs with late requests | Late requests |
| --- | --- | --- | --- |
| `--damage` | 7100-7147 | 8 of 48 | 231, all in a stall or by the generator's lag |
| None | 600-623 | 0 of 24 | 0 |
| `--device native` | 500-539 | 4 of 40 | 256, none in a stall |

Three of those native runs were late just before a swap, and were not repeated after the loader's priority changed. **Seed 531
still fails**: throttled boxes that resume from a pause get a tenth of a core, and [refused 92 to 1,486 requests late](bug-late-refusals-after-a-pause.md).

Half of each row of the first table ran with `MIRABEL_WORKER_COUNT=2`, which gives replicas on loopback the gateway processes that a deployment has.
A host that stops a vCPU for longer than a box's slack breaks P1, and that table's four late requests were in such a stall.
As root, the benchmark records each core's stalls, and counts the late requests that a stall or the generator's lag explains.

## Trainer isolation

`python benchmarks/trainer_isolation.py` offers six boxes 250 requests/s each while their trainers
are busy, stopped and dead in turn, three times for 20 s. These are the ranges over the repeats, on
three vCPUs of an AMD EPYC guest. No request was late or lost.

| Trainer | Device time in training | p50, ms | p99, ms | Refused |
| --- | --- | --- | --- | --- |
| busy | 17-19% | 77-84 | 126.9-127.5 | 0.02-0.06% |
| stopped | 0 | 79-82 | 126.0-127.4 | 0.02-0.04% |
| dead | 0 | 62-84 | 121.1-127.1 | 0.00-0.20% |
