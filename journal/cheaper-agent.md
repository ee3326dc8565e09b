# A cheaper agent, and cheaper installs

**The problem.** On a dense host the agent took 40 to 50 us for each answer, and [installs cost a repair 5.3 s](where-the-time-goes.md#what-stands-in-the-way).
The goals were 18 us, 10 ms for an install, and 2 ms for one that changes none of the box's models. **All three are missed:** it now takes 21 us, 21 ms and 5 to 6 ms.

All figures are from three EPYC vCPUs of a machine whose other cores were busy, so each wake-up found cold caches. Under 0.6% of the time was withheld.

## Results

```sh
python benchmarks/serving/dense_host.py --scenario benchmarks/serving/uneven_surges.toml --boxes 75 --seed 7 --interval-s 20
python benchmarks/box/installs.py
```

| Alternating runs | 0.5.0 | Now |
| --- | --- | --- |
| The agent in the surge, us for each answer | 33.8; 31.2 | 21.5; 20.8 |
| Bad answers, % | 34.7; 37.1 | 34.7; 33.3 |
| Late, of 758,538 | 0; 34 | 206; 144 |
| A round whose version changes the model, ms of all four processes | 37.3; 39.1; 37.2 | 24.6; 25.3; 24.9 |
| One that leaves it unchanged | 27.4; 26.6; 28.6 | 9.0; 9.2; 8.6 |
| One with no new version | 8.0; 8.5; 7.9 | 3.1; 3.7; 3.5 |
| The same three with a version floor; one run | 38.3, 29.0, 8.9 | 23.6, 10.2, 3.7 |
| The same three for a model of 48 MB; one run | 377, 210, 76 | 284, 15, 3.4 |
| The server's swap to a changed and an unchanged ResNet-18, ms (`benchmarks/models/swaps.py`, float32); one run | 230, 220 | 200, 1 |

An install is the excess over a round with no new version. `installs.py` has no TLS, so it omits the check of the replicas' signature. Before these changes the agent took 38.9 us, in one run.
"Now" includes other changes of the same days. Each run's late requests fell within 0.15 s, and 95% of them overlapped a stall of a core; the run before these changes had 159.

Unchanged models have since become about 1 ms dearer, 5.7 ms in one run: the agent [hashes them](bug-damaged-model-is-linked.md), and [checks for a full disk](bug-unwritable-disk-keeps-variant.md).

## Do installs cause the late requests?

Four more runs of that scenario, sampled by `perf` at 500 Hz on each core, did not show that. In two of them, `mirabel publish` gave all 75 boxes a changed model about every 10 s.

| Run | Late | Longest stall | When they were late |
| --- | --- | --- | --- |
| As above | 0 | 16 ms | |
| As above | 37 | 12 ms | Second 104, 7 s after the last swap of any box |
| With publishes, 783 swaps | 0 | 5 ms | |
| With publishes, and `--stall 0.05` | 24 | 6 ms, and the injected ones | Seconds 15 and 104, each over 2 s from any swap |

The burst of 37 was in 13 stalls of 3 to 12 ms, on all three cores at once. The profiler's timer interrupts were missing in them too, which suggests the hypervisor.
The earlier bursts also came at seconds 96 to 106, one of them with 0.5.0. All boxes train in the round that begins then: the cores were 3% idle for 5 s, against about 30% before.
Whether busy vCPUs provoke such stalls was not tested.

## Where the time went

The profile was flat: 55% Python, 24% the kernel and 13% NumPy. The table has each activity's thread CPU time in real agents, in us for each box and second; 100 is about 1 us for each answer.
A change's gain is read from its own row, not from a run without it. "After" combines two runs, which precede the last row's change.

| Activity | Before | After | The change |
| --- | --- | --- | --- |
| Rebuilding and writing models | 450 | 140 | Deltas are applied in blocks of 128 kB, straight into the file. Three copies of the model had taken 2,000 page faults. An unchanged model is a hard link |
| The trainer's focus | 400 | 60 | It was computed three times for each directive, twice to read one flag. Its distance functions are kept |
| Observing labels | 710 | 410 | One flush for a tick and its report's reply, and none for a nearby event. Part of the gain is the label path's own |
| Camera statistics | 480 | 330 | Two products replace twenty passes over a small frame. `mean`, `std` and `median` cost more in Python than in arithmetic |
| Reviewing the choice | 370 | 200 | The same pointer starts no model again. A camera's match is repeated only after a change |
| Building reports | 210 | 60 | Each tick had built a whole report, to read three fields |
| The witness | 56 | 7 | Its one sector is overwritten in place: 0.2 ms against 1.1 |
| The whole process | 4,600 | 2,590 | The rest is threads' hand-overs, the event loop and uploads |
| A box with no drift that skips the round | | | It flushes after 16 labels or three report intervals, and repeats no job in between. The server wakes it for labels that may alarm. About 2 us, between two runs |

The server and the trainer keep a model whose digest is unchanged, which saves each about 4 ms. The server then swaps on its loop, with no thread.

## What stands in the way

Each operation was timed alone after 40 ms of sleep, or inside an install:

| Operation | ms | A changed model needs | An unchanged one |
| --- | --- | --- | --- |
| A sealed copy of 2 MB, its digest and its release; 1.3 ms is new pages | 2.9 | The server's and the trainer's | |
| Writing 2 MB durably | 2.1 | 1 | |
| Reading, decompressing, adding and hashing | 2.1 | 1 | |
| Replacing a small file durably | 0.8 to 1.1 | The selection | The selection |
| A durable link, and the witness | 0.4, 0.2 | The witness | Both |
| A hand-over to a thread and back, or a log line | 0.2 | 8 | 6 |
| **Together, with none of the box's logic** | | **12.7** | **2.7** |

So on this machine neither goal can be met while a box verifies a private copy in each process, and fsyncs its selection. The agent's other 3 to 6 ms are Python with cold caches, in a flat profile.

| Option | Why it was not built |
| --- | --- |
| Huge pages for the copies: 0.9 ms in place of 2.9 | The kernel compacts memory for them, which [stalls servers](bug-page-migration-stalls-boxes.md). Shared memory has none by default |
| Reusing the previous copy's pages | It holds a further model in each process for good, and a sealed copy cannot be written |
| The trainer maps a model only for its first step | It would save 4 ms on an uninvited box. The learner selects labels as they arrive, so its round's start would have to be split |
| No selection for a box on the stable model | A stale one would claim that no newer version was served, and a missing one loses the variants' signatures for a boot without coverage |
| Skipping the file's digest where a host has a shared copy | It saves 0.7 ms, and hides a damaged file |
| A drifted box flushes at every second tick | About 1 us, but a camera would leave a wrong variant up to 2.5 s later |

Of the agent's remaining 21 us, labels take about 4, cameras 3, reports 3, and the rounds' installs and uploads 7. This scenario has a commit every 20 s, and a report every 5 s.

**A mistake on the way.** The engine told versions apart by the identity of their prepared models. With one reused, it swapped and recorded nothing. `installs.py` showed that, because it checks the swap log.
