# Worker processes for TLS and transfers

**Problem.** A replica was one Python process, so heartbeats and reports shared a core with the boxes'
handshakes and transfers. Its transport took the socket from aiohttp and fed the parser filler, and an
upload could take three routes through six queues ([upload-data-path.md](upload-data-path.md),
[slow-uplinks.md](slow-uplinks.md)).

**Outcome.** The replica uses several cores through public interfaces, and counts a round that it used
to lose. But a flood is only a tenth faster, and costs up to 1.8 times the CPU. The goals for floods
and for 12,000 boxes were not reached. "Old" below is a683c60, or cce624e on 8 vCPUs.

## The roofline and the prototypes

A 2 MB update is decrypted twice, encrypted twice with the download, hashed twice and written twice.
`benchmarks.rounds.roofline` gives 2.6-5 ms of CPU for that, and 0.6-2.9 ms of the disk, by machine.

One Xeon core with stock aiohttp and 400 simultaneous connections, one run each:

| | Receive, ms | Into a file, ms | Send, ms | Peak RSS, MB |
| --- | --- | --- | --- | --- |
| Plaintext, uvloop | 1.5 | 2.2 | 0.9 | 212 |
| TLS, uvloop | 4.1 | 4.6 | 3.0 | 744 |
| TLS, aiofastnet (chosen) | 2.8 | 3.3 | 2.2 | 329 |

A file for each upload costs 1.0 ms, a reused slot of one file 0.4 ms, and a memfd 0.7-1.2 ms. A durable
`O_DIRECT` write takes 1.3 ms from huge pages, 1.6 ms from a mapped file and 2.3 ms from a memfd. So the
replica copies the spool file into its own buffer (0.3 ms), and shares no memory with its workers.

| Design | Verdict |
| --- | --- |
| Workers that each have a log | Not built. The fence, the crash vectors and the second record would span processes |
| A stock proxy for TLS | Not built. It needs another program and port, and every byte still crosses the replica's event loop |
| A Rust server in the process | Not built. Every route would be rewritten, and each chunk would wake the one event loop |
| Stateless workers that defer large bodies | Chosen. The protocol and its simulation are unchanged, and a worker can be killed at any time |
| 503 beyond a queue limit | Not built. A box would resend its update to a replica that is as busy. Not reading it costs nothing |

## Measurements

Each row is three consecutive rounds of `benchmarks.rounds.flood`, 1,000 x 2 MB, on shared EPYC guests.
The builds were not alternated. CPU and memory are of all three replicas with their etcd members.

| Server cores | Build | Round, s | CPU, s | Busiest replica's own process, CPU s | RSS, GB |
| --- | --- | --- | --- | --- | --- |
| 20, TLS | Old | 4.9-5.2 | 24-25 | 7.0-7.2 | 1.0 |
| | 4 workers | 4.4-4.8 | 44-47 | 4.6-5.0 | 3.2-3.3 |
| 6, TLS | Old | 5.1-6.3 | 20-24 | 6.0-7.0 | 1.0 |
| | 2 workers | 6.0-6.9 | 30-36 | 3.4-3.7 | 2.8-2.9 |
| | None | 7.4-8.9 | 28-29 | 8.8-9.4 | 2.6-2.8 |
| 6, plaintext | Old | 3.1-3.7 | 12-14 | 3.3-3.5 | 0.9 |
| | 2 workers | 3.9-4.8 | 19-24 | 2.4-3.2 | 2.2-2.3 |

The rows with 6 cores had a backlog of 48 uploads, and forwarded from the file even without workers.

| With TLS, one run each | Result |
| --- | --- |
| A flood of 6,000 x 2 MB, 20 cores | All counted in 24.5 s, 2.6 times the disk's floor, with 2 GB a replica |
| 6,000 x 2 MB at 2-20 Mbit/s, two replicas on 7 cores | All counted, committed in 1.0 s, with 2 GB a replica. The downloads took 23 s, and 4% of the reports failed |
| 6,000 compressed, two replicas on 4 Xeon cores | All counted, committed in 0.75 s. No report failed, and 99% took under 76 ms |
| 12,000 compressed, two replicas on 5 cores, and on 8 | No result within 260 and 300 s |

The runs on 7 and 8 cores shared one machine. Twice, on 5 cores, the slow uplinks counted about 5,600,
which is what that disk's 22 GB hold. In plaintext, 1,000 of 1,000 updates counted in both runs in which
the leader died in the flood. A rolling upgrade from 0.2.0 under uploads counted all 1,806 receipts.

**12,000 boxes end in a storm of handshakes.** On 5 cores the uploads filled the replicas' CPU. A box whose
upload is late probes its replica on a second connection, and each timeout closes one. New connections
rose from 0 to 600-1,400 a second and stayed there, with the generator's three cores full. A handshake
costs each side 2.5-5 ms in OpenSSL 3.0, with or without session tickets. Real boxes do not share a CPU, so
the generator may be what sustains the storm. The run on 8 cores was not monitored, and the old build was not run.

**A replica without workers is slower than the old one.** In plaintext on 4 Xeon cores, 600 compressed
updates took 2.1 s against 1.6-1.7 s, for 15% more CPU, and 600 of 2 MB took 3.4 s against 2.1 s.

## Each change by itself

| Change | Uploads, s | CPU, s | Kept |
| --- | --- | --- | --- |
| 600 x 2 MB, plaintext, no workers, 4 cores | 4.0 | 13.5 | |
| Forwards from memory | 3.4 | 12.9 | Yes |
| Spool writes on the event loop | 3.4 | 13.3 | No: a hung disk would stop heartbeats |
| Mapping the spool file instead of reading it | 3.9 | 13.1 | No |
| Never trimming the heap | 3.8 | 14.2 | No |
| 48 MB of memory and a backlog of 8 | 4.3 | 15.1 | No |
| 1,000 x 2 MB, TLS, 4 workers, 20 cores, a quieter host | 3.1 | 37-38 | |
| A backlog of 48 MB | 3.1-3.2 | 38-39 | No |
| Hedging after 5 s | 3.2-3.3 | 39-40 | No |
| Spool writes on the event loop | 3.0-3.1 | 34 | No |
| The spool on tmpfs | 3.2 | 40 | No |
| No running sums | 2.7-2.9 | 41-43 | No: the close would read every update |

In the second series the cores were 60% idle, the disk wrote exactly two copies, and the profile was
flat. The workers took 24 ms an update, where the prototype predicted 11. We suspect that the limit is
the replica's own event loop, which hands the GIL to a thread about six times for each update, but did
not prove it. The next things to try are summing and verifying in the workers, and batched forwards.

## What went wrong

- **A backlog of 48 uploads for each worker** assumed quick receipts. With 60 ms between replicas they
  took 1.7 s, and a round after a power cut counted 3,411 of 6,000. The limit is now in bytes.
- **A small read limit** made aiohttp pause after each 33 kB, and each piece went to a thread: a flood
  took three times as long. The limit now rises once the replica asks for the body.
- **A `BufferedProtocol` that limited reads to 16 kB** stalled closes for minutes. After a pause,
  aiofastnet 1.2 does not deliver input that is left in its TLS buffer until more arrives. The adapter is
  gone, and that buffer is smaller than one delivery. A waiting plaintext upload now holds up to 256 kB.
- **Deleting the subclass of uvloop's loop** brought back tracebacks from cancelled TLS connects in 11 of 79
  fault runs. The replica's outgoing connections now use aiofastnet too.
