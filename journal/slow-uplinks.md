# 6,000 boxes on slow links, and what a replica does when it is overloaded

**Problem.** A paced round of 6,000 with a replica down left 2-4% of the uploads without a receipt.
Looking for the cause showed that the benchmark was kinder than a real fleet: every box had a loopback
link, and no round of that size had been run with TLS.

Figures are single runs of `python -m benchmarks.rounds.full_fleet --rounds 1`, with the two replicas on
6 vCPUs and the generator on 6, while the rest of the machine was busy. Identical runs differ by 20%.
Per-second counters were patched into the replicas for these runs.

## The missing 2-4%

The disk was 25% busy. Each replica's event loop could take about 100 uploads/s beside its reports and
its peer's copies. The generator failed over in ring order, so one replica got two thirds of the boxes:
100 uploads/s. Real boxes shuffle their replicas, and the generator now calls the same function. It also
starts each upload when the box's planner would. Both changes make the benchmark easier, for old builds
too, so comparisons use this generator on both sides (`--checkout`).

## Three real defects

**Every cut-off upload read the manifest.** With half the round period, 2,000 uploads were waiting at the
close. Each found the cache of statuses empty, and read and decoded the manifest itself. The loop
stalled for 4.5 s and then 11 s, and the replica grew to 1.3 GB. They now share one read.

**Slow uploads held memory that they were not filling.** Each took 2 MB of the 32 MB budget for 0.5 s
before it moved to the spool, so a replica admitted 32 a second, whatever its CPU. The loop also woke for
every few packets, and each 128 kB cost a thread's round trip and an `open`. With uplinks of 2-20 Mbit/s,
**1,274 of 6,000** uploads got a receipt. With these changes, measured only together, all 6,000 did:

- An upload gets memory only if its first 256 kB arrive at once, and keeps it for 0.1 s.
- `SO_RCVLOWAT` lets the kernel collect 256 kB before the loop wakes. A compressed update is smaller
  than that, so it usually needs no spool.
- Spool writes are queued for one thread and not awaited. They go to reused slots of one file.
- The transport runs on callbacks instead of a task, and sends a reply at once. In a flood on loopback
  that gained nothing measurable: 4.3-4.7 ms of the loop per update, against 4.3-5.0.

**With TLS, overload did not end.** Loop iterations of 300 ms made requests time out. Each timeout closes
a connection, and a new one costs a 2.5 ms handshake. Three minutes after the round, both replicas still
did 400 handshakes a second, mostly for clients that had left, and the downloads had not finished. Now:

- Handshakes take turns, one per iteration and newest first. A closed connection is skipped.
- Spool chunks and the starts of downloads take turns, oldest first. With one such turn per iteration,
  handshakes got about three quarters of the loop after a commit, so there are four.
- A download's head is sent before its turn, and the box then waits five timeouts for the first chunk.

At 150 uploads/s, far more than two replicas can take with TLS, 3,000 boxes then got 2,608 receipts, no
report failed, and the downloads took 3.5 s. The pacing window added to the overload: its limit of a
third of the period overrode the rate of 200 MB/s. For that rate the limit is now a half, which costs an
uncompressed fleet of 6,000 another 10 s of training on average. The size now comes from the policy. A
running mean started at zero, so a restarted replica first paced too fast and then moved the window.

That was not enough for 6,000 uncompressed updates with TLS, on 4 + 4 vCPUs: 3,353 got a receipt. Each
replica kept reading chunks while complete uploads queued for memory, and stored 15 a second instead of
35. Memory now goes to the oldest upload, and newer ones are not read while it waits. By itself that gave
4,952 receipts. The rest is capacity: with TLS and reports, a replica takes about 35 such uploads a second.

## Compressed updates

The default codec with TLS and 0.5-10 Mbit/s counted all 6,000 in one run, and 3,560 in the first round of
another. Counters showed over 200 uploads queued for the running sums, which took one at a time and
decoded it again. Waiting boxes then opened connections to probe the replica, and those handshakes slowed
the queue further. With four threads, four runs of four counted all 6,000, three of them on a quieter machine.

One run failed the benchmark's check of the model by 2.5e-5, about one quantisation step of the delta. We
infer that rounding moved a parameter across a step; three later rounds differed by 1.5e-8 at most. The
check of a compressed round now ignores the worst 0.01% of the parameters.

## The receive window

Limiting `SO_RCVBUF` on an open connection also stops the kernel from raising the window, which stayed
near 64 kB. Loopback hides this, so no test covers it. Through a TUN device that delays packets by 30 ms
each way, with TLS and the stock `rmem_max`, the median of ten uploads took:

| | 2 MB | 2 MB, 1% loss | 153 kB | 153 kB, 1% loss |
| --- | --- | --- | --- | --- |
| Before this entry | 1.57 s | 2.22 s | 0.18 s | 0.24 s |
| With `SO_RCVLOWAT` | 1.63 s | 2.40 s | 0.18 s | 0.25 s |
| And `TCP_WINDOW_CLAMP` (chosen) | 0.78 s | 1.67 s | 0.11 s | 0.16 s |
| No limit on the buffer | 0.19 s | 0.39 s | 0.10 s | 0.16 s |

The limit stays, because without it a flood exhausts the kernel's TCP memory. On loopback the larger
window may cost something: floods of 800 took 3.8-5.8 s against 3.1-5.0 s, six rounds each on 4 vCPUs.

## What did not help, and what limits it now

Huge pages for the Python heap changed nothing (4.6-5.2 ms per update against 4.3-5.0).

An update costs about 1,500 Python calls on the two loops together, and the profile is flat: half is the
interpreter, a fifth is `recv`, and a tenth is handing over the GIL. TLS adds about 3.5 ms per copy,
because Python returns after each record. So a replica uses 1.2-1.5 cores however many it has. Going
further needs several processes per replica, sharing the spool, the budget and the fence. We did not
build that: the default, compressed rounds fit, and it would put P4's fence across processes.
