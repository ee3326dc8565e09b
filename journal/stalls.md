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
fell on only 46 boxes. That run was not traced, and the next one had the same symptom; see the last section.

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
A shard is half busy, so smaller shards would recover sooner; that is untried. The untraced soak had one
such second too, with 242 late; 53 of them were late even from the send, so servers stalled as well.

Two attempts at 1,000 boxes before that run were void: they were pinned to four cores by mistake.

Not done: excusing measured gaps in the checker, or having the generator pass its own lag to the box
as a shorter timeout. Either would make a failing test easier to pass.
