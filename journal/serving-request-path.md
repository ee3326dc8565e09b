# The server's request path, and 1,000 servers on 32 cores

All figures are from vCPUs of a shared AMD EPYC guest with Python 3.11, where identical runs differ
by up to 40%. Variants therefore ran at the same time on the same cores, or alternately.

## Why the loop and the connection handling are our own

- Admission needs the kernel's receive timestamp, and so `recvmsg`. asyncio's transports, uvloop's
  and `SSLSocket` do not offer it.
- A busy box must be able to leave ready sockets unread, which asyncio's loop cannot do cheaply.
- The stock servers that were measured beforehand answered 98% or more of requests late at twice
  their peak, because they read whatever is queued, however old.

httptools still parses every distinct head and all chunked bodies, and msgspec all JSON except flat
arrays of pixels (see "JSON pixels"). Parsed heads are cached by their bytes.

## CPU time in a fleet

The first version cost 190-210 µs per request on a surging box and 750-1,090 µs on a quiet one,
against 50 µs in a hot loop: 25 cores or more at 1,000 boxes. Every wake-up finds cold caches. On a
surging box the profile is 42% forward pass, 25% system calls and a flat remainder in which no
function exceeds 4%. So the levers are the numbers of batches and of wake-ups
(`benchmarks/serving/fleet.py`):

| Change | Surging, µs (wake-ups) per request | Quiet |
| --- | --- | --- |
| Read every 25 ms while lazy (the first version) | 174 (0.25) | 891 (2.1) |
| Read only when a batch starts or ends | 152 (0.15) | 902 (2.0) |
| Python heap collapsed into huge pages | 159 against 164 | 804 against 827 |
| Weights on a huge page | 169 against 164 | 826 against 827 |
| Default: read every 15 ms | 190 (0.32) | 871 (2.0) |
| `shared_host`: rare reads, and quiet boxes batch for 85 ms | 154 (0.14) | 540 (1.1) |

The first two rows ran together, as did the last two. Huge pages were dropped. Rare reads delay a
first refusal and quiet batching adds 75 ms to the median, neither of which a bus with its own CPU
should pay, so both are behind `serving.shared_host`. A box also enters that mode when its mean timer
lateness exceeds 1.5 ms. Relying on that alone was tried first and reacted only near saturation.

## The late tail

At 1,000 boxes and 93,000 requests/s the servers then needed 17-22 cores, and requests were still
late in bursts. Servers logged stalls of 20-150 ms while the machine had idle time: they were queued
behind the load generator and other busy processes. Three alternating 50 s runs each, on an
otherwise idle 32-vCPU guest:

| Priority | Late, of 4 million | Stalls logged | Generator lag, p99 |
| --- | --- | --- | --- |
| Servers at niceness -5, generator at -20 | 255,134; 81,790; 34,084 | 5,990; 1,403; 1,002 | 227; 102; 47 ms |
| `SCHED_RR` 1 and 2 | 9; 0; 985 | 10; 0; 139 | 4; 2; 4 ms |

The real-time class moves a waking thread to any core that runs no real-time thread, so the cores
share one queue. The two runs with late requests were those in which the guest's vCPUs waited 51 s
and 39 s in total for the host, against 5 s. More than half of their stalls were under 30 ms, so
`shared_host` raises the least margin from 20 to 30 ms.

Other causes of stalls, each removed:

- Major page faults on weights and library code (83-85 ms on a slow disk): both are locked.
- Garbage collection. A threshold of 50,000 made collections rare but long: one took 61 ms to free
  32,000 objects, from a reference cycle in each parsed head. The cycle is gone, young collections
  are small (at most 2 ms measured), and full ones never run.
- Log writes, and the growth of the descriptor table in a process with threads.
- After a 3.9 s pause, new requests waited up to 247 ms behind 1,700 expired connections. With the
  newest read first, the first request after a backlog of 3,500 took 32 ms.

## One box on one core

A one-row binary request costs about 50 µs: 15 in the model, 15 in the kernel and the rest in Python.
JSON adds 14-24 µs for 784 numbers. Nothing tried beat msgspec followed by `bytearray` (13.7 µs):
pysimdjson with a buffer took 14.4 µs, and an unvalidated NumPy parser 12.2 µs. A shortcut for a read
that holds exactly one request, with a few smaller changes, gained less than the noise.

Overload is bounded by the cost of a refusal. With one request per connection that is about 20 µs,
two thirds of it in the kernel, against 50 µs for an answer. At twice the peak, refusals
alone nearly fill the core. Keeping 80% of the peak would take a refusal of 8 µs, which is less than its two
system calls. Pipelined and multi-row requests do not have this limit to the same degree.

Stale requests were first refused at one fixed age. At 75 ms the backlog left no slack, and at 50 ms
a short stall cost refusals below capacity. The limit is now 70% of the deadline, and 30% while the
box is already refusing.

The comparison with mosec first showed 2.0-2.1x for one binary row. Two corrections to the benchmark
lowered that to 1.3-2.0x: a bisection had let one noisy step understate a server's rate, and the
generators' blocking in epoll had charged each server for waking them. The corrected figures stand.

## A second pass over one box

A vCPU here switches between two speeds, about 1.4x apart, within seconds. Separate runs therefore
could not resolve changes under 20%. Variants instead ran as two servers on the same core, loaded
from the same cores, and were compared by CPU time per request. That resolves about 2%. It also
inflates both servers' costs, since they evict each other's caches.

### The roofline

At the faster speed, a one-row binary answer takes 35 µs: 13.5 in the model, 13 in the two system
calls and their wrappers, 4.5 to parse and admit, 2.3 to encode, and 1.5 elsewhere. A C server that
reads each request and sends a constant refusal takes 9-12 µs. So no server with this model exceeds
about 42,000 requests/s.

With an answer costing `a` and a refusal `r`, twice the peak leaves `(1 - 2r/a) / (1 - r/a)` of the
peak on time. 80% needs `r <= a/6`, or 6 µs, which the C server misses too: it would keep about 60%.
None late needs `r < a/2`. Ours is 14-23 µs, of which 60% is in the kernel, and it varies
independently of `a`, presumably with the host's placement of the client's vCPUs. A fast peak
followed by slow refusals can thus still be late. Nothing in the server can prevent that.

### Late replies to pipelined requests

With 32 connections of 256 JSON requests each, up to 100% were late, often with no refusal at all.
The receive buffers were full, so the backlog waited in the clients' send buffers. Our kernel stamped
each request only when it was let in, and it looked 20-100 ms old when it was a second old.

| `SO_RCVBUF` | Steps with late replies, at twice the peak | At three times |
| --- | --- | --- |
| Automatic | 5 of 6 | 3 of 3 |
| 208 KiB, a common `rmem_max` | 0 of 2, with a p99 of 130 ms | 1 of 1 |
| 4 MiB (chosen) | 0 of 4, with a p99 of 66-95 ms | 0 of 2 |

A request that waits inside the client for a free connection remains invisible to any server.

### JSON pixels

A library's parser branches on each digit, and the lengths of pixel values are unpredictable.
Microseconds per row of 784 values, interleaved, at the slower speed:

| Decoder | 1 row | 16 rows | 256 rows |
| --- | --- | --- | --- |
| msgspec and `bytearray` | 26 | 22 | 22 |
| pysimdjson 8 `as_buffer`, with a range check and msgspec for the rest | 25 | 17 | 18 |
| NumPy: hash the 4 bytes before each comma into a table | 24 | 13 | 14 |
| NumPy: arithmetic on shifted arrays, validated (chosen) | 50 | 10 | 8 |

orjson and `np.fromstring` were no better than msgspec. Nothing helps one row by itself, so a short
request keeps its text, and the texts of many requests are converted together. The price is that an
invalid value gets its 400 after admission. Any text other than canonical integers separated by `,`
or `, `, and any group under 2,500 values, still goes to msgspec, which also words every error.
mosec's worker uses the same conversion.

The first version converted all text when its batch started. By itself that cut a one-row request
from 77 to 60 µs, and one of 16 rows from 576 to 394. It also caused 4,600-18,000 page faults a
second, as malloc trimmed the temporaries. Groups of 32,768 values removed them and saved a further
7% and 19%; 16,000 and 64,000 were no better.

**That version broke P1.** The scheduler does not plan for the conversion. A review sent bursts of
large images, and of arrays with one `1.0`, and up to 59 of 60 admitted requests got 504. Commit
b0a07b3 converted a text of 2,500 values or more before admission, and shorter ones as soon as
32,768 values wait. That gave back part of the gain. Against the server before this pass, CPU time per
request is 10-17% lower for one row (it was 23-32%) and 25-30% lower for 16 (it was 34-51%).

### Everything else that was tried

| Change | Effect by itself | Kept |
| --- | --- | --- |
| One timestamp for 16 stale requests, and `recv` for the other 15 | 1.3-1.5 µs less per refusal | Yes |
| Immediate replies bypass the reply queue; fewer calls and clock readings | At most 0.7 µs per refusal, and about 1% per answer | Yes |
| ReLU against a vector of zeros | 0.17 µs a row per wide layer | Yes |
| A stale age of 10% of the deadline while over 20% is refused (b329989, removed by 456ec5b) | 2-9% more on time at twice the peak, and a p99 of 27 ms for 60. But clients that retry at once sustained the refusals: in 2 of 8 runs they got 800-1,000 answers/s, and without it never under 3,700 | No |
| Read 64 sockets, then parse them all, then send | No gain: what it saved in cache misses, its queues cost | No |
| mypyc on eight hot modules | 8% per answer and 2 µs per refusal | No |
| io_uring, 64 reads or sends per system call, in the C server | 11.0-11.6 µs against 10.9-12.1 | No |
| Reno or CUBIC in place of BBR, in the C server | Within noise | No |
| Transposed weights or activations | -6% to +34% of the products' time, and never better at 20 rows or fewer | No |

The time of a system call is in the TCP stack and its cache misses, not in entering the kernel. That
is why io_uring gains nothing even without a Python binding's cost. mypyc needed the msgspec structs
moved out of the compiled modules or rewritten. It would also need a compiler or a wheel per platform,
and in a checkout a stale extension would silently shadow edited source. 8% does not pay for that.

The first version of the batch conversion inspected every part of a binary batch too, which cost a
fleet 2%. Without that, `fleet.py --shared-host` took 104-124 µs per surging request and 376-439
per quiet one, against 102-123 and 357-420 for the earlier server at the same time on the same cores.

All figures use OpenBLAS's Haswell kernel, which these machines select through `OPENBLAS_CORETYPE`.
With that unset, the forward pass took 11 µs a row against 19 at the slower speed.

## A third pass: what is left above a minimal server

This host is a Zen 5 guest whose speed varies by up to 2x within seconds. Two copies of one build on
one core agree within 0.5%, so that method still compares variants. It misleads between different
servers, whose shares of the core differ, and for changes to the 5 ms time slice, which is wall-clock
time. `peaks.py` alternates short steps instead.

### The bound

`serve_minimal.py` reads, runs the model and sends a constant. It reached 32,300 one-row requests/s,
Mirabel 22,400 and mosec 13,700. So a Python server that parses nothing is 2.4x mosec, and 2x leaves
5.5 µs for all the work on which Mirabel spends 13.7. With its decoder, its encoder and its timestamps
replaced by constants, Mirabel saved only 17-19%, where 2x needs 18%. An answer's profile is 35% model,
28% kernel and a flat remainder. A second run gave 29,000, 18,600 and 11,000.

`compare.py` cannot resolve a change of this size. For one binary row it put `v0.1.0` ahead in three runs
of three, by 4-19%, while the current build was 6% ahead in `peaks.py` and 1-4% on a shared core.

The same minimal server refuses in 11.5-12.7 µs with 1,500 connections, and in 9.4 with 200. Mirabel
takes 15.4-16.9 and 12.0-12.8. Even the minimal refusal is over a quarter of our answer, and 80% on time
needs a sixth. In an overload, `send` alone is 33-44% of the core.

About half of `send` is the loopback softirq that delivers the reply to the client's socket. Every server
pays it once per reply, and none pays for the delivery of the request, which runs on the generator's
core. So the benchmark is fair. The profile shows no separate ACKs on the server's core.

### A lazy box was late under overload

One of two identical servers sometimes had a third of the other's throughput. Its calibration had
straddled a change of the host's speed and found over 0.5 ms of overhead per batch, for a true 0.13-0.2,
so it batched lazily until it exited. That happened in 1 of 56 starts. With the best of three fits, the
highest overhead in 56 starts was 0.21 ms.

That exposed a fault of any lazy box: it never refused a request as stale, and it slept with a backlog in
the kernel. Now a box that has been busy for 30% of the deadline is no longer treated as lazy. With laziness forced,
in two runs each:

| Offered, requests/s | Before: on time; late | After: on time; late |
| --- | --- | --- |
| 30,000 | 310, 15,600; 0, 0 | 10,100, 14,600; 0, 0 |
| 38,000 | 790, 290; 31,500, 0 | 5,300, 12,900; 0, 0 |
| 60,000, pipelined | 2,600, 22,000; 47,900, 310 | 20,800, 25,700; 0, 0 |

### Changes

| Change | Effect by itself | Kept |
| --- | --- | --- |
| Convert the array of any body under 128 KiB after admission | 16 JSON rows: 2-3% per answer. In an overload, 30% of the refusals had paid for a conversion, and 20-60% more are now on time | Yes |
| Cache the decoded JSON around the id and the data | 6-8% for one JSON row, 2% for a binary one | Yes |
| Compute pixel values in `uint8`, with one `take` for two | 2% for 16 rows, nothing for one | Yes |
| Call the handler through one method, and drop `flush`'s case for one reply | Costs 1% (median of 7; -3% to 2.5%) | Yes, as it is simpler |
| Encode a batch's replies per layout, with array operations | 2-5% for a binary row, 1% for JSON; it adds a fixed cost to a fleet's small batches | No |
| No timestamps, as the bound for taking arrival times from polls | 3-4%, but ages would be too high by the time between polls | No |
| Read for up to 15 ms until a native batch is full | 0-4% when alternating, and -5% to 1.5% on a shared core; p99 in an overload 11-16 ms higher | No |
| Batches of 384 or 512 rows | Within 2% of 256, in the model alone | No |
| Debian's Python in place of pyenv's default build | 3-7% | Not ours to choose |

Converting after admission does not repeat the earlier fault. Fewer than 32,768 values wait when a batch
starts, as before, and the rest are converted in the call that admits them, as they were just before it.
Bursts of 30-600 requests in 8 shapes, with integers, floats and invalid values, on both devices, gave no
504 in 28,640 requests. With the same arrivals on the same cores, `fleet.py --shared-host` took 104-128 µs
per surging request and 385-456 per quiet one, against 107-132 and 396-471 before this pass.

mosec 0.9.8's worker hung within seconds on JSON batches of 256, which gave it a rate of 0. It reads a
frame's header with a single `recv`, which is short when a batch exceeds the Unix socket's buffer.
`serve_mosec.py` completes such reads, at the cost of three Python calls per request.

## Since then

The JSON pixel parser, the envelope cache, validation after admission and the untimed reads were
deleted, with the comparisons on the perceptron that justified them; see
[untrusted-bodies.md](untrusted-bodies.md). The scripts named above are in commit 9b64863.
