# The coordinators' figures of 0.1.0

Every figure in this section predates variants and the receipt register.

Hardware: a 32-vCPU AMD EPYC virtual machine. All replicas and etcd members share one virtual disk and, unless stated,
8 cores; the generator has as many other cores; loopback. Unless stated, every update is 2 MB, uncompressed and
distinct, and goes through the boxes' own client. Each round checks the manifest against the receipts and the committed
model against the expected sum. One box per generator process polls for the commit. Memory is the summed peak RSS of
the replicas and etcd.

## A round of 1,000 x 2 MB (`versus_flower --rounds 1`; three runs, alternating)

| System | First upload to last download, median (worst) | Against Flower | Commit after the last upload | Memory |
| --- | --- | --- | --- | --- |
| Flower 1.42.0 `start_server`, nothing durable | 8.12 s (8.45) | | | 11.2-11.4 GB |
| Mirabel, fsynced on 2 of 3 | 2.90 s (3.07) | 2.8x | 0.21-0.25 s | 0.93-0.96 GB |
| Mirabel with TLS (Flower has none) | 4.96 s (5.12) | 1.6x | 0.22-0.27 s | 0.97-0.98 GB |

The floor is about 3 s. With TLS, each replica's event loop decrypts two copies per update, one 16 kB record per call.

## Leader crashes in a flood (`leader_crash --repeats 3`; 1,000 uploads in the last 5 s)

| Killed | Counted | Commit after the round's end |
| --- | --- | --- |
| Leader of 3, during the flood | 1,000 | 0.8-2.6 s |
| Leader of 3, during the close | 1,000 | 1.2-1.4 s |
| 2 of 5, during the flood | 1,000 | 0.5 s |
| 2 of 5, during the close | 1,000 | 1.3-1.4 s |

This is with etcd 3.4.23 and 32 MB of uploads in memory. With 3.4.16, [which fails over slowly](../docs/replicas.md), two cases of four failed.

## 6,000 boxes (`full_fleet --rounds 1`; 120 s round, paced, one of three replicas down)

Three runs of each row, on an idle 32-vCPU machine with 16 cores for each side. A run also has about 74,000 reports, and
every box downloads the result. Compressed updates all have the same content, so those runs check the manifest but cannot
detect a miscounted update in the model.

| Options | Counted | Commit after the end | Slowest receipt | Downloads | Memory |
| --- | --- | --- | --- | --- | --- |
| None | 6,000 | 0.7 s | 0.5 s | 3.7-5.2 s | 0.63 GB |
| `--compressed --tls --uplink-mbit-s 0.5 10`, as on buses | 6,000 | 0.8-1.0 s | 2.6 s | 3.7-4.6 s | 0.66 GB |
| `--uplink-mbit-s 2 20` | 6,000 | 0.7-1.7 s | 8.4 s | 5.5-6.9 s | 0.66-0.76 GB |
| `--tls --uplink-mbit-s 2 20` | 6,000; 5,415; 3,462 | 0.9-4.7 s | 8-54 s | 7-27 s | 0.9-1.4 GB |

The first two rows are from an earlier series, in which a replica kept 32 MB of uploads in memory.
In one run of the second row 24 reports failed, and in the last row 155-3,724 did.

**Uncompressed updates with TLS have no slack.** A replica is one Python process, and these uploads, its reports and its peer's
copies fill its core. They fit only while the host is at its fastest.

## Growth (`flood --boxes N`; every box at the same instant; 16 cores for each side)

| Boxes | Uploads | Disk's floor (`disk_floor`) | Commit | Downloads | Memory |
| --- | --- | --- | --- | --- | --- |
| 100 | 0.35, 0.37, 0.87 s | 0.23-0.26 s | 0.3 s | 0.05-0.07 s | 0.81-0.85 GB |
| 1,000 | 3.0-3.2 s | 2.1 s | 0.3 s | 0.4 s | 0.94-0.96 GB |
| 6,000 | 13.8, 15.7, 15.2 s | 11.3, 12.1, 9.9 s | 0.6-0.7 s | 1.9-2.2 s | 1.25-1.26 GB |

Each floor of 6,000 was measured right after its flood. The second flood outlasted the round's grace period, and counted 5,975.
**The goal of 1.3x the floor is missed on a faster disk.** The event loops need 4-5 ms per update, so three replicas cannot take
6,000 in under 8 s. Where the floor was 4.6 s, the uploads took 12.2-12.7 s.

## 60,000 boxes, on paper

Uncompressed, a round is 120 GB: 2 GB/s over the 60 s pacing window, against the 100 uploads/s shown above for one group with
a replica down. Shard boxes by id over 10 groups of 3 replicas, each group as measured at 6,000: its own upload logs, fence,
reports and downloads. One etcd cluster and one head remain. The closer fences a majority of every group, plans from 60,000
summaries (about 8 MB with digests), collects up to 30 partial sums of 2 MB, stores the model on a majority of one group, and
swaps the head; the others fetch it as catch-up does today. Groups work in parallel, so the close grows only by the planning and
the manifest (7 MB, better split per group). Groups send the controller summed demand instead of every report. A group without a
majority would block the close, since its receipts must be listed: that is the price of one manifest. None of this is built.
