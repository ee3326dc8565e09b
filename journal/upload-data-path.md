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
before a handler can stop it, so memory grew with the number of waiting boxes. `DivertingProtocol`
reads 16 kB until the upload has its share of the 32 MB budget, and then has the kernel fill the
aligned buffer that `O_DIRECT` writes. With it, 6,000 simultaneous uploads peak at 1.1-1.2 GB over
three replicas and their etcd members. It parses nothing. aiohttp is fed filler in place of the
diverted bytes, which keeps connections reusable and TLS unchanged. Closing the connection after each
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

## What limits it now

Each replica's event loop. Before batching it took 7-9 ms per update: two receives, one send, and
HTTP exchanges whose Python runs with cold caches. The kernel is 40% of the replicas' CPU time, the interpreter 34%
and BLAKE3 10%. Not tried: forwarding from blocking threads, and several ingest
processes per replica. The last is the only one that would scale with cores.

With TLS, uvloop buffers up to 256 kB of ciphertext per waiting connection, which the layer above
cannot prevent, so memory is about three times higher in a flood.
