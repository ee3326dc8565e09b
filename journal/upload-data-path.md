# The upload data path

**Problem.** 1,000 uploads of 2 MB arrive at once, and must be durable on two replicas with at most a
tenth of Flower's 11 GB of memory. The first version (c327beb) used stock aiohttp throughout.

Figures are from `python -m benchmarks.rounds.flood`, on a shared 32-vCPU virtual machine whose other
cores were busy. Repeats differed by up to 30%, so smaller differences mean nothing.

| 1,000 x 2 MB; replicas on 3 cores, generator on 1 | Uploads s | Close s | CPU s | Peak RSS MB |
| --- | --- | --- | --- | --- |
| Stock aiohttp, `O_DIRECT` log, one summing thread per replica (4 rounds) | 3.6-5.0 | 1.2-1.5 | 15.7-20.7 | 1,355-1,443 |
| Receiving into recycled buffers, four summing threads (6 rounds) | 2.8-3.8 | 0.5-1.1 | 10.9-15.2 | 774-875 |

These three changes were measured only together. The profile attributes the CPU gain mostly to
copying (`memmove` fell from 7.8% of samples to 1.1%); the threads affect only the close.

**Why there is a hand-written layer.** aiohttp reads up to 256 kB from every connection that has data
before a handler can stop it, so memory grew with the number of waiting boxes. The layer (`Connection`)
reads 16 kB until the upload has its share of the 32 MB budget, and then has the kernel fill the
aligned buffer that `O_DIRECT` writes. With it, 6,000 simultaneous uploads peak at 1.1-1.2 GB over
three replicas and their etcd members. It parses nothing. aiohttp is fed filler in place of the
diverted bytes, which keeps connections reusable. Closing the connection after each
upload, or a second HTTP parser, were the alternatives.

## What did not help

| Change | Result |
| --- | --- |
| `TCP_NOTSENT_LOWAT` of 128 kB on replicas | Downloads 1.3-1.5 s against 1.1-1.7 s |
| The same on the generator's sockets (600 boxes) | Uploads 1.1-1.9 s against 1.6-1.9 s |
| `sendfile` from a memfd for downloads | 1.4-2.0 s against 1.1-1.7 s, and useless with TLS |
| `gc.freeze` and a higher threshold | 11.3-12.1 CPU s against 9.9-13.9. Kept, since collections were 1.4% of samples |
| Reading 16 MB at a time at the close | 0.51-0.65 ms per update against 0.55-0.66 |

## Overload

The first run with 6,000 boxes, on too few cores, collapsed: 2,895 receipts, a commit after 45 s and
3.7 GB of memory. Three causes:

- Uploads that were queued when the fence came were still read, hashed and forwarded. They then
  waited for the manifest inside an `except` block, whose traceback held the 2 MB buffer. They are
  now refused unread.
- aiohttp discarded refused bodies 16 kB at a time. They are now diverted into a scratch buffer.
- The generator gave the client no expected duration, so every waiting box probed the replica's
  health every 2 s. It now uses the box's own planner.

Together, with 2,000 boxes offered at twice the capacity, these took memory from 2.0 GB to 0.6-0.7 GB
and the round from 19 s to 13 s. Large transfers also start one per iteration of the event loop now,
because 700 at once delayed heartbeats by 1.5 s. That change was not measured by itself.

Pacing began at 500 uploads/s. With 1,000 real boxes on the same host that needed more cores than
serving left, so it is now 100/s.

An unpaced flood from 1,000 real boxes on the same host was then taken at only 45 uploads/s, with 29%
of the CPU idle. `/proc/PID/schedstat` showed each replica's event loop running 27% of the time and
waiting for a core 60%: the boxes' real-time servers preempt any normal thread. A niceness of -15 had
not helped. With real-time priority for local replicas, a round counted 804 updates instead of 235-292.

## Batched forwards

Two of an upload's three HTTP exchanges were the forward to the peer. Uploads that queue behind two
requests in flight now share the next one. With a replica down, on 4 cores, a flood of 1,000 took
3.8-5.3 s against 4.9-6.4 s, and 11.4-13.9 CPU s against 13.3-16.1 (three rounds each, not
alternated). That is less than the halving that the count of exchanges suggested.

After batching, the event loop was blamed for the flood of 6,000 taking 18.9 s. That guess was wrong.

## The flood of 6,000 exhausted the kernel's TCP memory

From here on the replicas had 7 cores and the generator 6. Other jobs shared the disk and the host.

During a flood of 17.8 s the busiest event loop ran for 9.7 s, the disk for 10.3 s and each generator
for 5.2 s, so nothing was saturated. The floor is fair: it writes 24 GB, and so does the product.
`/proc/net/sockstat` and `nstat` showed the cause. The sockets held 8.6 GB, above the pressure mark of
`tcp_mem`. Until they fell below the low mark, the kernel dropped 300-1,200 packets a second on all
connections, the disk wrote 0.3-0.7 GB/s, and the cores were 85% idle.

| Limit | TCP memory in a flood of 1,000 |
| --- | --- |
| None | 1.8-2.0 GB |
| `TCP_NOTSENT_LOWAT` on the generator alone | 0.2 GB in the first round, then 1.8 GB |
| That, and `SO_RCVBUF` of 128 kB on the replica | 0.4 GB |
| That, and 256 kB (chosen) | 0.6-0.7 GB; 4 GB at 6,000 |
| 512 kB for both | 1.4 GB |

So half of the cause was the benchmark, whose boxes share one kernel, and half was the product: one
upload grows a connection's receive buffer enough to hold all of the next. The old replicas were not
timed with the new generator, but the second row shows that they would queue the same bytes. The price
is a window of at most 512 kB for an upload, which was not measured on a slow link. Forwards have no limit.

Alternating with 9e33323, the uploads took 11.1, 13.2 and 17.3 s against 19.1, 20.0 and 22.7 s, and the
floor 10.1, 8.3 and 10.2 s. The old code spent 16-23 s of each run under pressure, the new none. The
17.3 s run overlapped a test run on the generator's cores.

A flood of 1,000 never reached the pressure mark, and gained nothing: 3.7, 5.8 and 4.4 s against 3.6,
2.6 and 3.3 s, then 3.1-3.9 s against 2.8-3.2 s in four more rounds each. That build also returns idle
memory to the kernel in every round. Without that, two rounds took 2.6-2.7 s, so faulting the memory
back in is the suspect. One run does not prove it.

## TLS

uvloop kept up to 512 kB of ciphertext for each waiting connection. The layer is therefore now the
transport itself, on a non-blocking `SSLSocket`, which keeps one record. That alone took a flood of
1,000 from 1.9-2.1 GB to 0.8-0.9 GB.

With every change below, alternating with 9e33323, a round took 6.4, 5.4 and 7.8 s against 7.3, 6.8 and
7.9 s, in 0.80-0.81 GB against 2.1-2.4 GB.

To see past the shared disk, these runs of 1,000 replaced its writes with a sleep of the same length
at 3.75 GB/s (a floor of 1.07 s). Each cell is two to four rounds.

| Change, by itself | Plaintext s | TLS s | Kept |
| --- | --- | --- | --- |
| Forwards from blocking threads | 2.1-2.2 against 1.9-2.2 | 3.2-3.3 against 4.0-4.5 | Yes |
| Downloads sent from two threads (time of the downloads) | 0.5-0.6 against 0.4-0.5 | 0.7-0.9 against 1.1-1.2 (real disk) | For TLS |
| Bodies received in one or two threads | 2.5-3.4 against 1.9-2.0 | 4.9-5.0 against 3.5-4.7 | No |
| A memory budget of 64 MB | 1.7 against 1.8, for 60-90 MB more | | No |
| Four batches in flight instead of two | 1.8-2.2 against 1.9-2.1 | | No |
| Running sums queued on their own thread instead of a lock | 2.1-2.2 against 1.8-2.2 | | No |

Receiving in threads loses because a wake-up on this virtual machine costs about as much as copying
what has arrived. With TLS, Python also returns after every 16 kB record, so the threads take the
GIL 128 times per update. Sending is one call for any size, which is why it gains.

Two defects turned up:

- Closing TCP right after `close_notify` made uvloop clients lose the last 17 kB of 4% of large
  replies. The transport now waits for the peer's `close_notify`.
- Some commits came 1 s late, because uploads had failed over from healthy replicas. aiohttp restarts
  its `sock_read` timer after the end of a large download, and the timer fails the next request on
  that connection. The box's client now keeps that timeout itself.

## What limits it now

The disk, while it gives about 2 GB/s: it is busy for about 90% of a flood of 6,000, and idle in the
first second, while each replica parses 2,000 request heads. On a faster disk the event loop is next.
It needs 4 ms per update in plaintext (about half Python, a third receiving), so three replicas cannot
take 6,000 in under 8 s. With TLS it needs 7-8 ms, since it decrypts two copies. Not tried: several
ingest processes per replica, the only option that would scale with cores. This kernel has no kernel TLS.

## On a quiet machine, against v0.1.0

The table is in docs/performance.md. The plaintext round of 1,000 is about 8% slower (medians of 3.08 and
2.80 s), with overlapping ranges, for a tenth less memory. The paced round of 6,000 with a replica down left
2-4% of the uploads without a receipt in all six runs of both builds, although one earlier run had counted
all of them, with a commit after 0.9 s. Median receipts took 63-150 ms and the slowest 7-10 s, so a
backlog builds for part of the window. [slow-uplinks.md](slow-uplinks.md) has the cause, and what followed.

## The number of uploads in flight

On a disk that writes about 2 GB/s we timed each group in the log's writer. In a flood of 6,000 a writer was busy 70% of the
time, with five updates a group, and its event loop 55%. So neither was the limit, although we had blamed each in turn. A
replica had 16 uploads in memory, and each stayed about 140 ms: its receipt needs two hashes, a forward and two writes, and
every step waits for a turn of an event loop. The earlier trial of 64 MB had a simulated disk, and showed nothing.

Floods of 3,000 on an idle machine, each divided by the disk's floor measured right after it (5.7-7.0 s):

| Memory budget, forwards in flight | Over the floor | Peak RSS, GB | Kept |
| --- | --- | --- | --- |
| 32 MB, 2 | 1.44, 1.46 | 0.88 | |
| 64 MB, 2 | 1.38 | 0.99 | |
| 64 MB, 4 | 1.31, 1.23 | 1.08-1.09 | Yes |
| 128 MB, 8 | 1.50 | 1.53 | No |
| 32 MB, 2, and a GIL switch interval of 0.3 ms | 1.39 | 0.89 | No |
| 32 MB, 2, and two writers with groups of 8 MB | 1.68 | 0.88 | No |
| 48 MB, 3, and the same | 1.38 | 0.98 | No |
| 64 MB, 3, and two writers with groups of 16 MB | 1.33 | 1.05 | No |

The second writer had its own segment, and was meant to keep the disk busy while the loop handled the first one's result.
It only halved the groups. The gain costs 200 MB over three replicas, which is most of the room under a tenth of Flower's memory.

Against the previous settings, three alternating runs on a separate machine took a round of 1,000 from 3.01 to 2.90 s (the
ranges overlap), and with TLS from 5.49 to 4.96 s (they do not). The paced round of 6,000 on slow uplinks counted everything in
all six runs. With TLS as well, the old settings counted 6,000, 6,000 and 4,322, and the new 6,000, 5,415 and 3,462. The three
failures were the last three runs, whose downloads were also two to four times slower, so we blame the host. That does not
exclude a cost of the larger budget in that overload.

What remains is about a second before the first write, while a replica parses 2,000 request heads, and the gaps between groups.
None of this helps on a disk twice as fast, where the event loops are the limit.
