# Faults on separate machines, and what the chaos runs found

Signals on one host leave the page cache intact, so they do not test fsync. These runs used three
coordinator machines (2 vCPUs), three machines of 8 boxes (4 vCPUs) and one for `mirabel load`, with
TLS, 5 s rounds, 2,000 requests/s and disks that drop unsynced writes on a power loss.

## The schedule

Power loss on one coordinator (three times), on all coordinators (twice) and on all boxes (three
times); a two-way partition of the leader, both one-way partitions of a replica, coordinators
unable to answer boxes, and every replica cut from the others; the wall clock an hour ahead on a
coordinator and an hour behind on eight boxes; one coordinator's machine destroyed and replaced.

| | First run (2b3c474) | Second run (0e186f0) |
| --- | --- | --- |
| Rounds committed, skipped | 81, 5 | 85, 5 |
| Receipts found in their manifests | 1,843 of 1,843 | 1,900 of 1,900 |
| P2 | `not_recovered` | held |
| P3, over model swaps | held, 1,912 | held, 2,040 |
| P1, unexcused | 65 late of 856,004 | 25 late and 28 lost of 914,364 |

The first run's P2 failure was the schedule's: it slipped, and its last power loss hit the harness's
final downloads. The manifests read afterwards were identical to those recorded.

**P1 did not hold.** Requests crossed a software tunnel between the machines, and most late answers
have no stall in the box's log. The lost requests begin 0.15 s before the recorded time of a power
loss, so that time is probably too late; we did not prove it. Four stalls of 83-92 ms were real, each
on a machine whose disk was capped at 40 or 150 IOPS. Locking the weights and the code in memory,
between the two runs, did not remove them. Two came within a second of a model swap. We suspected
the `mmap` of the new file, which can wait for the disk while it holds the address space's lock, and
tried reading into anonymous memory. In two 60 s runs of each at 150 IOPS neither variant stalled,
so the change was not kept. The suspicion was right: see [stalls.md](stalls.md).

**Mid-swap.** The disk cap was meant to make a power loss land inside a swap, and the logs showed
that it never did. So we stopped each of the 24 agents once its temporary model file existed, while
the boxes served version 86, and then cut the power. All 24 came back on version 87, with the
temporary files gone.

**A third run** (16400e4) followed the fixes in [stalls.md](stalls.md) and the coordinator's new
transport. It was smaller: one machine of 8 boxes, 630 requests/s and 1-vCPU coordinators. Its figures
were in the manual of that release. No server stalled in 75 s at 40 and 150 IOPS. The time of each power loss
was now read on the machine beforehand, and no lost request fell outside one. Three of the four late
answers were one batch, 1.2 s after a restart. Quiet boxes' answers took 25-70 ms at both times
instead of 12, which suggests a delay common to the machine or the tunnel, but proves neither. The
run also exposed a false alarm in the check of P5: see [promise-checkers.md](promise-checkers.md).

## Chaos runs

| Build | Runs | Failed | Cause |
| --- | --- | --- | --- |
| 5d55c7c | 16 | 10 | Batches fragmented at the onset of an overload. All-zero updates had equal digests in two rounds, so updates now name their base |
| 2b3c474 | 48 | 12 | Stalls of 20-40 ms; one task outlived its session at shutdown |
| 75d4a83 | 20 seen | 9 | The same stalls, despite real-time priority. 16 repeats with a probe on each core had none |
| 7f592a0 | 90 | 2 | Seed 319, below; one uvloop log line |
| 0e186f0 | 204 | 7 | Five had 8 late requests in all, on the one of twelve 8-vCPU machines with the most steal time. Two logged an abandoned TLS handshake in uvloop |
| dbbfe27, b26d994, 3559229 | 36, 90, 28 | 0 | Seeds 0 to 153, while the stalls were being fixed |
| d3250ce | 204 | 0 | The same seeds as 0e186f0, on one 32-vCPU machine, so the hardware changed too |

We blamed the hypervisor for the 35-70 ms stalls. On another machine `perf` showed a cause of our own:
copying a data directory read etcd's preallocated 64 MB log, and the kernel zero-filled readahead
pages for 50-76 ms without rescheduling. The harness now copies without readahead.

In seed 319, three boxes resumed from a pause on two cores. Each refused its backlog for
`SCHED_RR`'s whole 100 ms time slice, and two other boxes stalled for 92-96 ms. A server now yields
every 5 ms. The seed failed two runs of two before that change, and passed two of two after it.

## The run on five machines, in short

The run used three coordinator machines, one machine of 8 boxes and one for the load, with TLS and
5 s rounds. It had power losses on one coordinator, on all of them and on the boxes, a disk capped at
40 IOPS, one-way and two-way partitions, clocks an hour off and a replaced machine. All 75 committed
versions and 513 receipts survived. **P1 did not hold:** 4 of 262,044 answers reached the client after
150-157 ms. The boxes logged no stall, and the record cannot tell whether the network was the cause.
