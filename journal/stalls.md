# Why a real-time server still stalls

**Problem.** With real-time priority and locked memory, a few requests were still late: 8 in 204 chaos
runs, 164 in one second of `upload_flood`, and some in four stalls of 83-92 ms on a slow disk. We had
guesses, and no way to tell them apart.

**Method.** A `bpftrace` script recorded three things during real runs, each with its kernel stack: a
real-time thread that blocks uninterruptibly for 10 ms, one that waits 15 ms in a run queue, and a
gap in a 200 Hz timer on each core. A gap means that the vCPU did not run at all. The first version
reported thousands of run-queue waits that were stale timestamps of its own.

## The access time of a model file

`mmap` updates the file's access time, which waits while the journal writes that inode's block. It
holds the address space's lock and, in Python 3.11, the GIL, so loading in a thread did not help.

We had suspected this and failed to reproduce it, and failed five more times on an ext4 loop device
whose writes took 25 ms. The wait needs a neighbouring inode that is being committed at that moment,
and a fixed delay between the agent's `fsync` and the load kept the two out of phase. With a random
delay, three servers at 250 requests/s, 25 s and about 45 swaps each:

| Weights | Waits of 10 ms in the kernel | Stalls logged | Late, of 18,750 |
| --- | --- | --- | --- |
| Mapped | 35 | 22 ms and 193 ms | 27 |
| Read into anonymous memory | 29, in `read`, which holds neither lock | none | 0 |

That is one run of each. The copy costs 2 MB a box, since the trainer's mapping no longer shares it.

## Code that has never run

At the first requests of a 1,000-box run, ten servers waited 11-88 ms in `filemap_fault`. Locking
pages as they are touched does not cover code that nothing has run, and this kernel evicts unmapped
file pages after a minute. Sending a request to itself would warm a server's common path but not its
error paths. So the server and the load generator read in and lock every library mapping of up to
16 MB. That is about 50 MB, half of it resident anyway, and all boxes on a machine share it.

## Our own measurement

The runner samples PSS every 4 s. Reading `smaps_rollup` holds the target's `mmap_lock`, and the
sampler ran at normal priority: when it lost its core, a server or a generator shard that mapped or
unmapped memory waited for it. The trace showed waits for that lock of up to 439 ms. In isolation, with a 100 MB
real-time process on two saturated cores, alternately:

| Sampler | Longest `mmap`, three runs | Calls over 10 ms |
| --- | --- | --- |
| Normal priority | 105, 73, 142 ms | 133, 76, 87 |
| `SCHED_RR` 1, below the servers | 5, 7, 7 ms | 0, 0, 0 |

We expected this to explain `upload_flood`'s 164 late requests, since the generator stalled too and they
fell on only 46 boxes. That run was not traced, and the next one had the same symptom; see [the host](#the-host).

## Large JSON bodies

The independent review found a stall that needs no fault. Decoding a 2.7 MB JSON body blocks the loop
for longer than the margin, and admission then used the time from before the decode. The server now
tracks its time per byte, and refuses a large body undecoded unless the plan has that much slack. In 40
bursts of 224 x 224 x 3 images, 8 of 1,500 requests got a 504 before and none after. A thread would not
help, because the decoder holds the GIL. The first slow body after fast ones is still underestimated.

## The host

The remaining stalls are gaps. In 135 s at 1,000 boxes, single vCPUs stopped 27 times for 14-25 ms.
Longer gaps of 25-59 ms come in series, about 1.03 s apart, and hit idle vCPUs too. While 1,000 boxes
start and touch 40 GB of fresh memory, gaps reach 5 s. Nothing in the guest can run a thread whose
vCPU is stopped, and a busy box has 20-30 ms of slack until a first stall raises its margin to 45 ms.

After the fixes above, a traced `upload_flood` (3d26e02) had 298 late requests in one second. Two generator
shards fell 40 and 71 ms behind, and every one of those requests was answered within 150 ms of being
sent. The trace shows no block or long run-queue wait of a shard, but six gaps of 12-13 ms on different
vCPUs at about that time. We infer that the host slowed them, in steps mostly below the trace's threshold.
A shard was half busy. The untraced soak had one
such second too, with 242 late; 53 of them were late even from the send, so servers stalled as well.

Two attempts at 1,000 boxes before that run were void: they were pinned to four cores by mistake.

Not done: excusing measured gaps in the checker, or having the generator pass its own lag to the box
as a shorter timeout. Either would make a failing test easier to pass.

## Slack for a paused vCPU

`benchmarks/serving/pauses.py` reproduces both symptoms on 100 boxes and four cores, with SIGSTOP.
A shard paused for 30 ms already made requests late, mostly on surging boxes: the overdue requests
arrived in a burst, looked new, and were planned to finish up to 120 ms later.

### The box's options

These figures are from a throwaway virtual-time copy of the server's loop, with its rare reads, and 277
pauses of each length. A cell is the percentage of pauses that made a request late on one box, for
pauses of 45, 60 and 75 ms; at 30 ms it was at most 1. The target is the planned latency of a lazy batch's
oldest request. Before, the margin was 30 ms and the target 98 ms. Refusals are those of surging boxes.

| Change | Refused | Training, units/s | Batches/s: surging, quiet | Server paused: surging; quiet | Client paused: surging; quiet |
| --- | --- | --- | --- | --- | --- |
| None | 0.36% | 53 | 18.0, 7.4 | 5, 24, 52; 0, 8, 23 | 41, 83, 100; 1, 26, 53 |
| Margin 37.5 ms | 0.67% | 52 | 18.7, 7.4 | 3, 20, 53; 0, 9, 22 | 32, 78, 100; 1, 26, 53 |
| Margin 45 ms | 1.23% | 51 | 20.0, 7.6 | 0, 20, 51; 0, 9, 24 | 4, 86, 100; 0, 24, 51 |
| Target 90 ms | 0.26% | 50 | 19.1, 7.8 | 3, 17, 49; 0, 2, 20 | 28, 87, 100; 0, 11, 42 |
| Target 82.5 ms (**kept for busy boxes**) | 0.21% | 48 | 20.5, 8.3 | 3, 12, 36; 0, 0, 13 | 31, 89, 100; 0, 2, 29 |
| Target 75 ms (**kept for quiet boxes**) | 0.17% | 45 | 21.9, 8.8 | 2, 8, 27; 0, 0, 3 | 27, 92, 99; 0, 0, 15 |
| Target 67.5 ms | 0.15% | 41 | 23.7, 9.4 | 1, 8, 19; 0, 0, 0 | 17, 86, 98; 0, 0, 2 |
| Split a batch that would pass its target | 0.84% | 44 | 22.9, 10.7 | 4, 19, 62; 0, 12, 36 | 20, 84, 100; 0, 17, 47 |
| After a gap in arrivals, start earlier | 0.35% | 53 | 18.1, 7.4 | 6, 25, 56; 0, 8, 23 | 5, 11, 38; 1, 26, 53 |
| After a gap, raise the margin (**kept**) | 0.34% | 53 | 18.2, 7.4 | 6, 23, 54; 0, 8, 23 | 0, 0, 0; 1, 26, 53 |

We expected to buy slack with the margin. It is the worst option: a surging box's queue often needs the
whole window, so 7.5 ms doubles the refusals. A lower target does nothing for a surging box's paused
client either, because the burst fills the window whatever the target.

What works is that a surging box can see its client's pause. At 262 requests/s, 30 ms without an arrival
happens by chance once in 2,600 intervals. The box then treats the next requests as older than their
timestamps, answers those that it still can and refuses the rest in time. A false alarm costs nearly
nothing, since the gap has just drained the queue. The generator tells the box nothing. The threshold
follows the measured intervals and not the rate, so that clumped arrivals do not trigger it.

A quiet box cannot see a pause, so only its target helps. A 68 ms margin on quiet boxes cut their p99.9
from 88 to 82 ms, but refused requests on a nearly idle device, and was dropped.

Real servers agree. Five variants ran at the same time, on 20 boxes each, with four pauses of each length.
Refusals are from 70,000 requests each, and are noisy:

| Variant | µs per request: surging, quiet | Refused | Late: shard paused 45, 60, 75 ms | Late: servers paused |
| --- | --- | --- | --- | --- |
| Before | 133, 441 | 0.28% | 38, 173, 320 | 3, 38, 93 |
| Gap rule | 135, 450 | 0.20% | 3, 14, 44 | 7, 37, 99 |
| Target 82.5 ms | 139, 472 | 0.17% | 16, 206, 307 | 9, 21, 77 |
| Both, margin 35 ms | 142, 479 | 0.35% | 0, 2, 27 | 2, 17, 46 |
| Gap rule, target 75 ms, margin 37.5 ms | 148, 488 | 0.19% | 0, 1, 7 | 0, 7, 75 |

The last is the most tolerant, but costs 11% more CPU time and a sixth of the training, and in virtual time
refuses as much as before. That leaves no room for the margins that a noisy host raises.

### The result

With the [smaller shards](load-generator.md#a-slowed-shard), in three alternating runs. Each pauses one shard
three times for each length, and then every server three times. A shard now has half as many boxes.

| Late requests | 30 ms | 45 ms | 60 ms | 75 ms |
| --- | --- | --- | --- | --- |
| Shard paused, before | 0, 3, 1 | 85, 208, 159 | 583, 631, 643 | 1,108, 1,292, 1,308 |
| Shard paused, after | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 12, 8, 10 |
| Servers paused, before | 0, 0, 0 | 30, 27, 4 | 154, 126, 151 | 402, 414, 418 |
| Servers paused, after | 0, 0, 1 | 1, 2, 6 | 15, 34, 40 | 152, 236, 209 |

Surging boxes refused 0.14-0.23% before and 0.08-0.13% after. The host's speed varied by 40% between those
runs, so CPU time was compared with both versions running at once, twice: 7-8% more per surging request and
12% more per quiet one, or 9% for the fleet. A surging box keeps 47 units/s for training in place of 53. On
`stadium_exit` with 60 simulated boxes and seeds 101-103, the bad-answer rate went from 22.5, 19.0 and 19.9%
to 22.1, 19.1 and 20.1%.

`upload_flood` on 100 real boxes and four cores had none late and refused 0.17%, with a largest send lag of
6 ms. The virtual-time loop puts the refusals of the 1,000-box fleet's surging boxes at 0.19%, against 0.34% before.

Near saturation the versions are not distinguishable. With 150 boxes on four cores, the density of 112,000
requests/s on 32, four runs each had 0, 0, 990 and 1,136 late requests before, and 0, 0, 325 and 347 after.
Both fail at 160 boxes. Returning to the old target while the timers are late gained nothing (0, 0 and
1,122), and was dropped.

**A surging server is still safe for only 30 ms.** About one of its requests in a hundred takes 117 ms
or more. Covering 45 ms would refuse 0.5% or more of its requests at any target that we tried.
