# Bounding the work that a body causes

**Problem.** The server parsed each body in one call on its event loop, and guessed the cost from
earlier bodies that had succeeded. A valid client at 250 requests/s, for 4 s, beside one that sends
without pause (`benchmarks/serving/untrusted_bodies.py`, release 0.1.0, 1 GiB of address space):

| The other client's body | Native: answered, late | Metered | Server's memory |
| --- | --- | --- | --- |
| 120 kB: one long string and many zeros | The server died | The server died | |
| A 360x400x3 frame declared as 28x28 | 100%, 0 | 88%, 0 | 77 MB |
| 2 kB of gzip that expands to nested arrays | 8%, 700 | 0%, 966 | 174 MB |
| 2 MB of labels on 70 connections | 89%, 10 | 85%, 24 | 727 MB |

## Options

| Option | Verdict |
| --- | --- |
| A thread | Useless: msgspec holds the GIL |
| A helper process | Rejected on paper: one more process on each box, and a copy of each body |
| Finding the data array by hand, to slice even the first pass | That is what the pixel parser did, which was deleted for its complexity |
| **Generators, run in time slices** | Kept. They also let a fuzz test time each step |

What one call on 2 MB costs decided the steps:

| Call | Milliseconds |
| --- | --- |
| Scanning any JSON as `msgspec.Raw`, which allocates nothing | 2-9.4, nested arrays the slowest |
| 100,000 labels into structs | 6 |
| One label of 700,000 empty lists, decoded with its type | 130 |

So a long document is only scanned, once and when every admitted request has that much slack. Objects
are built from at most 32 KiB at a time, and the element count is compared with the declared shape as
it grows. Only the oldest job of each queue expands its body.

A connection is not read while its job runs. That keeps replies, and so model versions, in order with
no further rule, and deleted the swap's wait for label jobs.

## What else had no bound

Reading the code for the same kind of fault found three more: a chunked body of one-byte chunks, one
full of blank lines, and a head of thousands of headers. Completing a large body also copied it twice.

All 13 bodies in turn on 70 connections, on the metered device, where 250 requests/s need large batches:

| Change | Answered | Late |
| --- | --- | --- |
| A connection's deferred slice is 2 ms | 95, 90, 90% | 0 |
| The event loop's slice is 2 ms too | 37, 40% | 1,014, 784: the deferred call used all of it |
| No long step across a batch's completion | 97, 90% | 0 |
| **A connection's slice is 0.5 ms** | 97, 99, 95% | 0 |
| That, and a batch starts before input is read | 90, 100, 98% | 0 |
| **That slice, and long steps take at most 30% of the time** | 99, 98, 100% | 0 |

The last change came from one run in which gzip bodies alone took the answered part to 92%. Slack is
what keeps a request on time, and spending all of it on scans leaves the device idle between batches.

## What it cost

JSON lost the pixel parser and gained the scan: one row runs at about 0.56 of its former peak, and 16
rows at 0.4. That is still over 10,000 and 1,000 requests/s, where a bus sees 250.

## Connections

A saturated box started 8 new connections per iteration, newest first, so the others starved. With
2,000 busy connections and 4,000 new ones at 2,000/s, 352 got no reply and 1,047 were late. They now
join the event loop's queue: none is lost or late, and the slowest took 110 ms.

At their limits, connections and buffered bodies used to refuse the newcomer. They now evict the
longest idle connection and the oldest incomplete body. Evicting the largest body was rejected, since
thousands of small unfinished bodies would then keep out one valid frame.
