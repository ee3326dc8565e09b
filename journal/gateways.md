# Gateways with push

**Problem.** In 0.4.0 one process on each replica handled every report, download and poll, and walked a table of all boxes several times a second.
Its [workers](worker-processes.md) only terminated TLS. 6,000 boxes left no slack, 12,000 committed after 72 s, and more replicas added nothing.
A box heard of a commit by polling, 1 to 5 s after the round's end. The target is 50,000 boxes.

A model's profile of 0.4.0 gave each box 40 ms of the replicas' CPU time a round, three quarters of it for the upload. At 3,000 boxes, the event loop, threads and HTTP took 66% of that,
and decoding and summing 8%. The limits of a round at 100,000 boxes, computed from unit costs, were 120 core-seconds for the reports, 300 for a reconnection of all, and 7 Gbit/s to deliver 27 kB to all in 3 s.
Sharding the sums was rejected: it breaks clipping by the median and the grouping of updates, and a [cohort](cohorts.md) makes it needless.

## What a prototype showed

It had Python gateways with TLS, frames in place of HTTP, and no gate, fsync or loss. These are a model's measurements, one run each.

| CPU ms for one | 0.4.0, on all three replicas | Prototype |
| --- | --- | --- |
| Report | 0.75 | 0.04 to 0.10 |
| Delta of 90 kB | 0.93 | 0.08 to 0.12 |
| Handshake, with the P-384 that this host's OpenSSL prefers | 4.4 | 3.0 |

100,000 connections took 1.1 cores and 5.5 GB. When a machine died with its gateways, 99% of 50,000 boxes had the version after **48 s**, and after 3.7 s
if each held a standby connection. So the standby is part of the design.

## Where the per-box state lives

The plan was that gateways keep each box's status and send only sums. That cannot be exact. Counters are cumulative, so an increment needs the box's previous
report, and a gateway stores nothing. Boxes also move all the time: one of 0.4.0 with two pooled connections alternates between two processes of one port.

| Option | Verdict |
| --- | --- |
| Sums only; a gateway's first report of a box is its baseline | Not built. A move loses an interval, and a box that alternates is counted twice |
| The box sends its last acknowledged counters | Not built. It cannot know whether a report with a lost reply was counted, and 0.4.0 sends none |
| Gateways hand a box over, with checkpoints for a crash | Not built. The replicas would have to agree on when a paused gateway is dead. Every query would also wait for the slowest gateway |
| **Gateways send each box's difference as a row, which names its baseline by a checksum** | Chosen. A replica adds a batch with array operations, and recomputes a row whose baseline is not its own |

The chosen option needs no ownership, no reliable delivery and no query to a gateway. Its price is that replicas still have a table of all boxes, and about 100 bytes
for each report cross each link between them. `tests/gateway/test_counts.py` drops, delays and repeats batches, restarts gateways and moves boxes, and expects exact totals.

One replica's thread at 50,000 boxes, in batches of 100, on a busy EPYC guest, one run each:

| | Before | Now |
| --- | --- | --- |
| A report, µs | 92 to 96 | 7 to 9; 54 after a move. Its gateway spends 55 to 59 on the row |
| The controller's step, four times a second, ms | 8 | 0.2, and 3.6 every 2 s |
| The sample, every 2 s, ms | 117 | 10 |
| Warnings, four times a second, ms | 60 | 2.9 |
| The dashboard's data, ms | 626 | 17 |
| Absences at a close, ms | 196 | 10 |
| Saving the last reports, every 30 s, ms | 99 | 42 |

That is about 0.8 of a core before, and 0.06 now.

## The connection

| Option | Verdict |
| --- | --- |
| A long poll, or server-sent events | Not built. On HTTP/1.1 either occupies a connection, so reports need a second one, and each still carries its headers |
| **A WebSocket, with aiohttp at both ends** | Chosen. It takes over the connection of the box's first report |
| Deltas pushed unasked | Not built. Only the box knows its byte budget, and which variants it needs. Asking costs one round trip |

One request is in progress at a time, so frames need no ids. A report that would wait behind a slow download uses HTTP, since a late directive gives a late deadline.

Reports and directives cost a box 11.9 kB a round, against 12.1 kB in 0.4.0: the saved headers went into this release's new fields, and into the standby's notice.

## Credentials

A gateway with the fleet's secret would be a replica to a thief. So it shows each new credential to a replica, in batches, and then compares generations
with its view. A view is a lease of 2 s, and never outlasts the replica's own 5 s, so `revoke` keeps its promise. Updates are validated by the replica: a gateway would need the
model, with PyTorch in every process, and its word could not be trusted. Downloads and uploads use the box's credential.

A gateway's generation is stored among the boxes', so that `revoke`, its intents and `restore` cover it with no code of their own.

## What was kept

A replica's own gateways still write uploads straight into its spool, and send the copies, on calls over the workers' socket pair. Streaming them, as a
gateway on another machine does, would put every byte of a flood on the replica's event loop. One attempt to measure that failed on an overloaded host, so the cost is unknown.
With the handoff, a flood of 300 x 2 MB over TLS took the servers 17 and 19 CPU s, against 20 and 22 with the workers, on a busy host.

## Results

[The manual](../docs/gateways.md#capacity) has the latest run, on an idle machine. An earlier one there, before [every replica ran the gate early](close-and-receipt.md#the-stable-models-gate), committed after 1.1, 8.0 and 9.8 s,
with 19, 5 and 81 s withheld, and its gateways took 12.7 GB. These first runs had the perceptron, a delta of 89 kB and no delay between the replicas:

| Boxes | Cores: servers, boxes | Fault | Commit after the round's end | Then on 99% of the boxes | Busy cores: gateways, replicas |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 4 and 4, otherwise idle | None | 0.3 s | 3.1 s | 1.4, 0.5 |
| | | Stopped | 1.2 s | 5.5 s | 1.0, 0.4 |
| | | Killed | 1.4 s | 2.6 s | 1.2, 0.4 |
| 50,000 | 12 and 12, shared with other work that saturated them | None | 0.2 s | **7.6 s** | 2.8, 0.7 |
| | | Stopped | 1.1 s | 6.0 s | 2.0, 0.5 |
| | | Killed | 1.7 s | 5.3 s | 2.6, 0.7 |

The servers spend 5 to 8 CPU ms on a box in a round, against 40 in 0.4.0, most of which was the upload that
[cohorts](cohorts.md) now spare. That is still several times the prototype's cost. In one profile of a steady state, a third of a gateway's interpreter time was the report's row.

Twice the gateways, each of one process and apart from the replicas, with twice the boxes (`full_fleet --gateways N --faults none`, one run each). None was driven to its limit.

| Gateways, boxes | Cores | Busiest gateway, in cores | All replicas | On 99% after the commit |
| --- | --- | --- | --- | --- |
| 2, 8,000 | 24, shared | 0.28 | 0.40 | 0.77 s |
| 4, 16,000 | The same | 0.27 | 0.47 | 0.74 s |
| 2, 6,000 | 4 for servers, 4 for boxes | 0.26 | 0.39 | 0.86 s |
| 4, 12,000 | The same, which the delivery fills | 0.26 | 0.47 | 1.78 s |

15,000 boxes that start within a minute and each download 2 MB all had it after 60.1 s, with 3.4 of the servers' 4 cores busy. A second round of 50,000 with no fault took 6.5 s
to reach 99%, and the boxes with a drift were no earlier. The emulator's event loops lagged by 1.9 s in both such rounds, so the gateways' own limit is not known.

### 50,000 boxes after the relay of reports was fixed

```sh
python -m benchmarks.rounds.full_fleet --boxes 50000 --window-s 30 --round-trip-ms 60 --server-cores 0-14 --client-cores 15-31 OPTIONS
```

These are emulated boxes with the reference model, on 32 idle EPYC vCPUs, at 3ec5a9b1, one run each. No report failed, and no replica listed a box as silent in 176 polls.

| Options | Fault | Commit after the round's end | Uploads counted |
| --- | --- | --- | --- |
| `--gateways 8 --workers 0 --faults none` | None | 0.7 s | 309 of 309 |
| `--workers 4 --faults none kill` | None | 0.7 s | 309 of 309 |
| | Killed | 2.6 s | 277 of 277 |

0.5.0's replicas passed the first of these too, with 0.8 s, so these runs do not show [the fix](bug-report-batches-overflow.md). An independent test (a model) of 20,000 boxes with 64 tasks does:
no box was listed as silent and the lag was 0.4 s, from 5,890 boxes and 30 s.

### Listing 50,000 boxes

That took 1.3 s, and 3.5 s just after faults. The operator's client asks the next replica if no reply has begun within 0.1 s, and a reply began only once it was complete. So all three replicas built the whole list,
also for a client that had left. The list is now streamed, and a replica stops when its client leaves. Three idle replicas with 50,000 reports, on a busy host, three calls each:

| | Seconds | CPU s of the replica that answers | Of each other one, with 2 s of idling |
| --- | --- | --- | --- |
| Whole reply | 1.5 to 1.7 | 1.2 to 1.3 | 1.2 to 1.4 |
| Streamed | 1.4 to 1.6 | 1.2 to 1.3 | 0.3 to 0.4 |

That helps only where the replicas compete for cores, as they did in that run. What remains is about 20 µs a box on the replica, a quarter of it for decoding the report, and 8 µs in the client.

## What an independent test found

Real processes ran in network namespaces, with gateways on machines of their own. Each fault has a test in `tests/gateway` or `tests/coordinator/monitoring`.

| Fault | Cause | Now |
| --- | --- | --- |
| With a paused replica, 3 of 10 rounds committed 14 to 15 s late and omitted an update | Closing a session spares a connection that is still being opened | A failover ends those requests too: 10 of 10 rounds whole, within 0.3 s |
| No update counted while the followed replica's disk was full | That replica is ready, and only refuses uploads | Its view says when a peer would take them |
| After a single replica died during a fetch, no box got that file | The shared fetch had no timeout | It ends after a pause of 10 s |
| One batch stopped a replica, and another put control characters into `mirabel boxes` | Only its counts were checked | Statuses, ids and results are too |
| The dashboard showed at most 300 absent boxes for each reason (found by reading) | It counted the manifest's names | It adds the manifest's counts |

## Wrong guesses

- **A timeout ended the stream**, so that a late answer could not pass for the next. On a host with ten times more runnable threads than cores, 50,000 boxes then failed
  67,000 reports in their start, each of which cost a handshake. A box now keeps the stream for 8 s if the kernel shows that the request arrived, and drops the late answer.
- **The standby was opened at the next report.** After a failover that is the moment of the delivery. It now waits one to four report intervals.
- **A gateway pushed to all boxes, and answered each download as it came.** At 25,000 boxes on 4 + 4 cores, 99% had the version after 13 s, and after 31 s with a kill. Long iterations
  of the event loop made 10,000 to 18,000 reports time out, while every box also polled just after the round's end. Downloads and pushes now take turns, a delta's frames are built once,
  and a box with both streams does not poll unless it uploads. At 20,000 boxes that gave 3.1 and 2.6 s, with no failed report. The changes were not measured apart, and the next one came with them.
- **The emulator is not neutral.** A client's handshake and download cost more than the server's, so a saturated emulator times out by itself and reconnects. It now bounds its downloads and reports its own lag.
- **Manifests name 300 absent boxes for each reason**, and `explain` told the others that they had never reported.
