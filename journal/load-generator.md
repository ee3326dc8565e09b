# The load generator

## Problem

A full-size run offers 93,000 requests/s to 1,000 boxes on the 32 cores that the boxes also use, so
the generator may take about 5 cores: 50 µs per request. It must be open-loop, exact about time, and
Python, so that an installed wheel can run it. All figures are from one 32-vCPU AMD EPYC guest with
other work on its other cores.

## Options

| Client | CPU per request | Source |
| --- | --- | --- |
| aiohttp | 340 µs at 1,200/s; collapsed at 3,000/s | prototype |
| `asyncio.Protocol` | 57 µs at 6,000/s | prototype |
| C on epoll | 26-34 µs at 28,000/s; 60 µs at 6,000/s | prototype; needs a compiler |
| **Python on epoll (chosen)** | 48-52 µs at 8,300/s; 57 µs with 1,000 boxes on a saturated host | this code |

`asyncio.Protocol` is close in cost, but it cannot read the kernel's receive timestamp, so every
delay in the generator would count against the box. With timestamps, replies need not wake the
generator at all.

The profile (`perf`, 32 boxes at 260/s on three cores) is flat: 49% kernel, most of it the loopback
TCP path inside `send`; 40% interpreter; 5% libc; 4% NumPy; 2% msgspec. The kernel's half is the floor
for any language, so C would save at most 2.3 of the 32 cores. Generating and sorting the schedule
costs 0.6 µs per request in a surge and 2.3 µs on quiet boxes.

## What each change gained

The same workload, three alternating runs each.

| Change | Cores | Send lag p99, ms | Kept |
| --- | --- | --- | --- |
| Poll for replies on every 1 ms tick | 0.41-0.43 | 3.3-3.5 | |
| Poll every 5 ms, and send first | 0.38-0.43 | 2.6-3.0 | yes |
| The same with a 2 ms tick and an 8 ms poll | 0.36-0.41 | 4.1-4.4 | no: lag spends the box's margin |
| `SCHED_FIFO` instead of nice -20 (a separate series: 0.37-0.46 cores, 2.8-3.8 ms) | 0.41-0.46 | 2.0-2.2 | not on this evidence: late answers did not fall (77-499 against 97-221) |
| Discard replies unparsed, as a bound on any faster parser or recorder (two runs; 0.36-0.41 without) | 0.34-0.39 | 2.5-2.6 | no rewrite: under a tenth to gain |

I expected larger batches per wake-up to save a third, by keeping the interpreter in the cache. They
saved under a tenth: the misses are on per-connection state, in the kernel and in Python.

Rejecting real-time priority was wrong. That test raised only the generator, so the servers still
queued behind it. With both at real-time priority the late tail of a 1,000-box run almost vanished
(serving-request-path.md), and that is now the default.

## Failures

- **Nice -10 was too little.** With 40 busy servers on three cores, a shard waited for a core 40% of
  the time and its lag reached 77 ms (p99). The run reported that and failed.
- **14,000 requests/s per shard was too much.** With 1,000 runnable servers on 32 cores, the weight of
  nice -20 is worth about three quarters of a core, and 14,000 x 57 µs is more than that. The first
  1,000-box run fell 5 s behind. Shards then got 10,000/s, which was still too much; see below.

## A slowed shard

In a traced run, two shards fell 40 and 71 ms behind with no single long pause ([stalls.md](stalls.md)).
`benchmarks/serving/pauses.py` imitates that: for 0.5 s, it stops a shard for 12 ms at a time. These are the
largest lags in ms at 9,300 requests/s in total, in two alternating runs each.

| Change | µs per request | At 40% speed | 33% | 29% | 25% | 20% |
| --- | --- | --- | --- | --- | --- | --- |
| None: one shard | 45, 48 | 68, 16 | 94, 93 | 139, 100 | 187, 183 | 290, 254 |
| 1,024 overdue sends between polls, in place of 256 | 45, 55 | 16, 17 | 39, 66 | 87, 111 | 133, 199 | 241, 262 |
| Two shards | 56, 53 | 14, 14 | 13, 14 | 13, 13 | 14, 14 | 39, 18 |
| **Two shards, with a 1.5 ms tick, a 10 ms poll and 60 ms maintenance (chosen)** | 50, 44 | 15, 14 | 14, 20 | 14, 14 | 15, 15 | 19, 49 |

Shards now get 5,000/s. The three intervals were 1, 5 and 20 ms, and were not measured apart. Deferring
the replies gains little, because they are only a third of the work.

We suspected stalls of the shard's own making, and timed each step of its loop. In 24 s without a pause, three
steps took over 3 ms: two of schedule generation and one flush of records, at most 3.8 ms. The shard had
about 60 page faults a second. One defect appeared: after a pause at the end of a 0.2 s slice of the schedule, it read
replies before it sent the next slice, which added up to 12 ms of lag. It now sends first there too.

## The tick

The intervals above were tuned on four cores, where they hid the cost of more shards. Among 1,000 boxes, 31 shards with a
1.5 ms tick woke 16,000 times a second and used 6.4 cores at 93,000 requests/s, which
[lowered the breaking rate](full-size-runs.md#the-regression-was-cpu-time-from-two-changes). Four variants then ran in one fleet, on
seven shards each:

| Tick, poll and maintenance intervals, ms | Wake-ups/s | Cores at 93,000/s | At 129,000/s |
| --- | --- | --- | --- |
| 1.5, 10, 60 | 3,800 | 1.21 | 1.50 |
| 3, 10, 60 | 2,000 | 1.06 | 1.39 |
| 3, 25, 60 | 2,000 | 1.04 | 1.34 |
| 5, 25, 120 | 1,200 | 0.96 | 1.26 |

So a wake-up costs about 90 µs, and the other intervals hardly matter. A fixed 5 ms would add that much lag to small runs,
which have cores to spare. The tick is now 5 ms times the shards per core, between 1.5 and 5 ms: 3 ms for `stadium_exit`.
Going back to fewer shards would have saved as much, but lost the tolerance of a slowed vCPU. With a 2.5 ms tick,
`pauses.py` still has none late for a shard paused 60 ms or slowed to 29%, in three runs. When the servers are paused for
60 ms it has 63-76 late, against 15-40 before; those three runs shared the machine.

## A cheaper request, for 200,000 a second

**Problem.** A study on four cores measured 41-70 µs a request, and 19 µs for a prototype in C that neither scored
answers nor wrote the history. At 200,000 requests/s the generator would take 8 to 14 of the 32 cores. The target was 25 µs.

**Method.** `benchmarks/serving/pauses.py --repeats 0`, with real servers and three boxes in four surging. The host's speed
varies by a third, so the builds of a row ran at the same time. The interpreter is a CPython 3.11 built without PGO.
The kernel took 34% of a shard's time, about 12 µs, which is the floor for any language.

| Change, by itself | µs a request | Kept |
| --- | --- | --- |
| Score the replies every 60 ms, in arrays; one template for a request; one decoding for the label and its token | 36 to 30; 39 to 34 | yes |
| A 3.5 ms tick for 1.5 ms | 34 to 32 | where the shards per core already give it |
| All reads first, and then all parsing (`alternatives/load_client_split_read.patch`, against 8b0be0f7) | 30 to 31; 25.0 to 25.3 | no |
| Poll every 20 or 30 ms, for 10 | 34 to 34; 26 to 26 | no |
| Pin the shard to a core | 26 to 26 | no |
| Edge-triggered epoll, with a larger first read | 26 to 25 | no: it must then handle a FIN that arrives with the reply |

A shard first got 9,000 requests/s, which here is the same share of a core as 5,000 were.
Together, on eight quiet cores, in three runs (the hypervisor's share was not recorded):

| Shards and tick | 0.4.0's generator | Now |
| --- | --- | --- |
| As for 12,500 requests/s on eight cores: 1.5 ms | 44, 45, 41 | 35, 37, 33 |
| As for 200,000 on 32 cores: 6,300/s and 5 ms before, 8,700/s and 3.6 ms now | 35, 35, 34 | **29, 29, 28** |

That misses the target by 4 µs. The largest send lag was 7 ms in both.
Of 25 µs in a faster run, sending took 14, reading 6.5, scoring and the history 3, and sleeping 1.3.

**Small fleets understate the cost.** One `surge_and_flood` with 1,000 boxes took 41-45 µs, against 55 for 0.4.0, and its shards
lagged by up to 1.5 s, for a cause that was not known. At that cost 9,000 requests/s are 39% of a core, so a shard now gets 6,000.

I guessed that each system call evicts the interpreter from the caches, so that separate loops would be faster. They were
not: the time follows the number of bytecodes and objects. The earlier bound of "under a tenth" for a faster recorder was
also too low. Compiling the socket loop could save about 8 µs more, but a wheel that needs no compiler would then hold the
client twice. Cython and mypyc, which keep one source, gained 2-3% on the study's server.

**Descriptors.** Delay opens connections, and in the study a shard failed when it had none left. The shard count now
allows for every request of a whole timeout. A shard that still reaches its limit closes an idle connection, or else
gives up its oldest request, which counts as lost.

## A third attempt

Builds ran at the same time, with 35 boxes and 5,800 requests/s each, on a Xeon. The kernel had 41% of a shard's time, and the bytecode loop 15%.

| Change, by itself | µs a request | Kept |
| --- | --- | --- |
| One loop for all replies, with no call but the handler and one clock reading (`alternatives/load_client_one_loop.patch`, against c5229682) | 34.4 to 34.0 | no |
| A 5 ms tick for 1.5 ms | 34.0 to 30.1 | from 16 shards on 32 cores |

With 250 boxes on eight cores that gave 29 µs for 39, beside other changes, and the lag's p99 rose from 4.0 to 5.7 ms.
No compiled loop was built. The kernel's 12 µs and about 6 for scoring would remain, so it should save about 11 µs, or 4% of 32 cores at
105,000 requests/s. A compiler or a JIT that pip installs would be a large dependency of every bus.

## The generator sustained a collapse

**Problem.** Beyond a host's peak, almost nothing was answered or refused for 20 s or more, even after the load had fallen. With 1,000 boxes that happened in all three runs of
`host_overload`, and the generator then had up to 88% of the machine.

**Cause.** Once a box was later than its pool of connections covers, about 220 ms, each request opened a connection, and its timeout closed it. That at least doubles the generator's cost,
at a priority above the servers', so they stayed late. A profile also had 12% in `dictiter_iternextitem`: expiry took a dictionary's first item for each request, and that skips every deleted entry.

These are single runs on six shared EPYC vCPUs. The last two had 170 boxes and `--steal 0.25`, and went from 34,000 to 51,000 requests/s for 10 s, where even refusing all needs more than the cores.

| Rule | Lost | Seconds until the earlier goodput |
| --- | --- | --- |
| A connection for every request (188 boxes, 20 s of overload, no `--steal`) | 1,646,000 of 2.7 million | Over 14 |
| Linear expiry; 1,000 new connections a second and shard to boxes with overdue replies | 311,000 of 1.0 million | 9 |
| **Also none for 1 s to a box that has replied late** | 34,000 of 1.0 million | Under 1 |

The budget alone let the pools grow until the queue was as long as the timeout, which closed them again. A bounded pool bounds the queue. A request that finds no connection waits, and still counts against the box.
We did not bound every pool, since a paused box sends no late reply, and should still resume to thousands of abandoned connections.

**No gain in cost.** Of 45 µs a request, sending takes 25 (17 in the kernel), reading 12 (6), scoring 5 and the schedule 1.4. Keeping a request's state in its connection, a list for the dictionary of descriptors,
cached refusals and Reno for BBR together gave 43.1 for 43.5. A C loop would leave about 33 by these figures. It was again not built: the Python client would have to stay beside it.

## Choices that protect the measurement

- **No pipelining.** It would save connections, but a refusal would wait behind an earlier answer,
  and the kernel stamps only the newest bytes that a read returns. A full-size run holds about 25,000
  connections instead, opened beforehand.
- **No step in the loop takes long.** The next 10 s are generated a few boxes at a time and sorted in
  0.2 s slices. The collector is off, a thread compresses the records, and nothing else touches the
  disk until the end.
- **A timeout closes the connection,** as a real client's would. A paused box therefore resumes to
  thousands of abandoned connections, which showed a defect: it served them before new requests.
