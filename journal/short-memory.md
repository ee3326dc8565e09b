# A scheduler that forgets, and images that are decoded after admission

This changes the rules of [serving-core.md](serving-core.md), [refusal-budget.md](refusal-budget.md) and
[encoded-images.md](encoded-images.md). Figures are single runs on shared virtual machines, unless stated.

## Problem

Release 0.2.0 held its margin for up to 6 s and then halved it every 2 s. After a 2 s hog, 125 boxes on four cores
took 9-10 s to recover, against 1 s for 0.1.0 and 3 s with a fixed margin: a wide margin shortens batches, which
saturates the host and renews the margin. 1080p JPEG at 150, 300 and 600/s got 69, 13 and 0.5 answers/s. A light task
had 13% refused beside a heavy one. A box in overload never trained.

## Images

Requests waited in order for the decoder, and were then discarded as stale. An image is now admitted on its header and
decoded with its batch, so there is one queue, and nothing is decoded in vain: 142, 132 and 123 answers/s at those rates.
The cost is that a box with several cores no longer decodes beside the model.

Why 320x180 JPEG cost 5-21% refusals, with ResNet-18 in INT8 at about 3 ms a frame on a loaded 2.1 GHz Xeon:

| Step | Answers/s at 250, 500 and 1,000 offered |
| --- | --- |
| Decoding in the batch's thread | 193, 160, 109 |
| Batches of up to 35 ms on the event loop, so that no arrival interrupts one | 176, 173, 166 |
| Decoding at 160x90 (0.5 ms less), no profile hook for a short header (0.4 ms less), and a faster INT8 runtime | 245, 245 |

At 160x90 the errors of two tasks on 1,000 frames were 16.9 and 15.1%, against 17.3 and 15.1%.

Two versions of this collapsed too. A request that had waited for a batch on the loop was recorded as a stall, and three
such stalls in a row were taken for periodic, which left no running time: 8-13 answers/s. We first blamed the slowdown that
cold caches give a small model, by which the predicted decoding was scaled. That was not the cause, but it is a
risk, so decoding has its own slowdown.

A wrong prediction now delays the whole batch. A 100 kB PNG with compressed text after its pixels was predicted at 1 ms and took 96.
At 6 a second beside 200 valid frames/s, it left 549-636 of 1,000 answered and made 16-22 late. The prediction now counts a PNG's chunks, the
image's rows and the time that a long header took: 979-999 answered, and 0, 0, 9, 10 and 11 late. A file that really takes 80 ms can still
overrun its prediction by more than the margin.

A load at the server's own priority made 7-14 requests late in two swaps. Its thread is now niced by 5, which replaces the
margin that was announced before each load.

## Stalls

The margin is the longest stall of the last 1.25 s. The hold, its doubling, the decay, the similar delays, the feedback from
misses and the rule that a metered batch runs through a stop are gone. The last one had gained only on the metered device:
stopped for 75 of each 100 ms at 250/s, it now answers about 70/s and not 177. Restoring it gave 160/s in virtual time, but 10 of the
240 runs below were then late, so it stays out.

With so few samples, a box that slept through stops underestimated them. In 240 virtual runs with random periodic stops,
0.2.0 was late in 12, the short memory in 7, and the short memory with every stop timed in 2.

## Sharing an overloaded device

Slack in proportion to the backlog became slack in proportion to the wait, for routes within 10% of the busiest one.
Answers/s of a task that offers 100, 180 or 250 beside one that offers 900: 100, 144 and 146, against 91, 127 and 138. Refusals
at 462/s are unchanged. At 262/s with no drift a box leaves 38 units/s and not 48, and 57 with a drift.

The inference of a paused client is back, for boxes with a latency target. A quiet box cannot see a pause, so it plans for 69 ms and
not 90. That costs it a fifth more CPU time.

## Learning

The learning curve and its detector freed nothing at the default budget. The allowance is now a debt that follows the box's one
drift alarm. Virtual time, 350 units/s; points refused over greedy batching, and leftover units/s:

| Offered/s | No drift | Drift |
| --- | --- | --- |
| 262 | 0.07, 38 | 0.10, 57 |
| 292 | 0.02, 2 | 1.02, 29 |
| 462 | 0.01, 0.1 | 1.16, 5.8 |
| 1,312 | 0, 0 | 0.95, 13 |

A reservation was first charged by the cost of the request that started it. With some images of 200 ms among the rows, that was
under one row, and the box refused 36-64 points more than greedy batching. Charged by the admitted requests' mean cost, it refuses 1.3-1.6.

At 250 frames/s of ResNet-18, waiting for full batches leaves the trainer 24-28% of the core, against 9-12%. A CPU waits only
during a drift, because waiting would also slow a client that keeps a fixed number of requests in flight.

## Too many boxes

We expected the short memory to make spacing unnecessary. It did not. Two vCPUs, 40 s, one or two runs each:

| Spacing | 120 boxes: late | 90 boxes: on time/s of 8,300 | 70 boxes, of 6,450 |
| --- | --- | --- | --- |
| Only by the margin, after a stall in the run queue | 3.9-5.9% | 8,200-8,300 | |
| By the lateness of timers above 0.7 ms | 1.0-1.4% | | |
| The same with half the factor | 2.5-2.7% | | |
| Above 0.4 ms, rising faster than it falls | 0.3-0.6% | 4,800-6,700 | 5,200-5,800 |
| Above 0.7 ms; a single stall in the run queue counts, with 30% more | 0.6-0.7% | 5,300-8,000 | 6,100-6,400 |
| The same, and one planned batch at a time while spacing | 0.2-0.3% | 4,300-7,900 | 5,300-6,400 |
| 0.2.0 | 0.2-0.5% | 6,600-8,300 | 6,400 |

The last rule applies only after a stall in the run queue, since it refused two thirds at a mere 1 ms of lateness.

**With 90 and 120 boxes the result is worse than 0.2.0**, in alternating runs of the final code:

| Boxes | On time/s | Late | 0.2.0: on time/s | Late |
| --- | --- | --- | --- | --- |
| 70 | 6,180-6,440 | 0 | 6,430-6,480 | 0 |
| 90 | 5,340-7,930 | 0-0.11% | 7,820-8,270 | 0-0.0003% |
| 120 | 3,930-6,400 | 0.5-0.9% | 6,190-8,270 | 0.15-0.29% |

A box's four processes take 5-15% more CPU time per request than in 0.2.0, and 90 boxes are at the limit of those two vCPUs. Switching off the
quiet box's shorter wait, the inference of a paused client, the slack of a paced batch or the limit of one batch, or capping the gain of the
lateness estimate, changed nothing that two to four runs could show.

With 250 boxes on 8 vCPUs, the first 260 s of `upload_flood`, each release once on each of four machines:

| Machine | Late | Seconds withheld by the hypervisor | 0.2.0: late | Seconds withheld |
| --- | --- | --- | --- | --- |
| 1 | 44 | 141 | 30,704, and a third to a half refused | 637 |
| 2 | 1 | 6 | 9 | 10 |
| 3 | 5 | 16 | 284 | 23 |
| 4 | 40 | 56 | 17 | 56 |

After a pause, five throttled native boxes on one core had 201-751 late requests in 0.2.0, and 215-348 with the dead connections kept
out of the loop's queue. Reading those at a limited rate gave 70-459. Accepting them still comes first, and a starved box needs 0.3 s for that.

## CPU time per request: higher, not lower

Cores by process, with 60 boxes and 5,500 requests/s on two vCPUs. Each figure is the mean of five runs, one on each of five machines,
in rotated order; identical runs differ by 10%.

| Build | Servers | Agents | Coordinators and etcd | Generator |
| --- | --- | --- | --- | --- |
| 0.2.0 | 0.90 | 0.030 | 0.25 | 0.24 |
| This release | 0.98 | 0.069 | 0.29 | 0.26 |
| Without input signatures | 0.98 | 0.050 | 0.29 | 0.26 |
| Also without the quiet box's shorter wait and the swap log's provisional end | 0.97 | 0.049 | 0.31 | 0.27 |

The shorter wait is all of the servers' 12% more wake-ups. Signatures are half of the agents' increase. Computing them in float32, as
matrix products, takes a quarter of the time in a loop, and changed nothing measurable here: with cold caches the number of calls decides.

Among 30 metered servers, stack samples put 35% of a surging box in the forward pass and 21% in waking up; for a quiet box it is 23% and 49%.
The rest is flat: no function exceeds 5%. Reading 2 MB of cold weights takes 200 µs. Splitting the products so that OpenBLAS does not
pack them saved 14% of the forward pass at 13 rows, and only with AVX-512 kernels, so it was not kept.

A prototype on 0.2.0 saved 34% with four changes together: one wake-up per batch, by replaying the metered device in the time of the
receive timestamps (12%); byte templates for requests and replies (10%); those products (7%); and one copy of the weights for all boxes (5%).
mypyc added 4%. None of them helps a bus, and the first two are second paths through the server, so none was built.

## Stops that fall within a batch

One chaos test had two or three late requests in about one run of 24, over a second after a CPU shortage began. The
box was overloaded, and slept through each 62 ms batch of the metered device. Stops of 38 ms every 307 ms, nearly five
batches, fell inside those sleeps for seconds, so the margin was still at its minimum when one met a completion.

| In virtual time, runs of 300 with a late request after the first second | That shortage | Random ones | Cost |
| --- | --- | --- | --- |
| Before | 21 | 11 | |
| Wake twice per margin during every batch | 0 | 1 | Reading input earlier cut a surge's leftover compute from over 50 units/s to 19 |
| **The same, only in an overload** | 0 | 1 | At most 0.15 point more refusals |

A handler for SIGCONT would have seen the harness's stops, but not a cgroup's or a hypervisor's, so it was not tried.
