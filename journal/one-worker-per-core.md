# One worker for each core

## The problem

A box ran one batch at a time, on a session with up to 8 threads, and decoded its images in turn. A study (a model's measurements,
AMD EPYC, medians of three runs) found these on-time frames a second on four cores:

| ResNet-18 in INT8 | 96 px, tensor | 96 px, 720p JPEG | 224 px, tensor | 224 px, 720p JPEG |
| --- | --- | --- | --- | --- |
| The runtime alone, one process for each core | 2,994 | 1,244 | 538 | 350 |
| 0.4.0 | 1,632 | 326 | 374 | 132 |
| mosec | 2,316 | 1,048 | 518 | 326 |
| Each batch [divided among threads](alternatives/sharded_batches.patch), on eedcd8e; some were late | 1,778 | 551 | 396 | 222 |
| One server for each core | 2,792 | 886 | 516 | 290 |
| **Independent threads on one session**, without HTTP | 2,896 | 1,009 | 543 | 310 |

One server for each core would need a balancer, and could not order a swap. OpenVINO gained at most 15%, compiled a version 5 to 9 times
as slowly and changed 1.4% of the answers. A [smaller model for surges](surge-model.md) is not built.

**Roofline.** That EPYC peaks at 415 GMAC/s a core in INT8, which is 1,246 frames/s at 96 px and 229 at 224 px; the runtime reached 67 to 76%.
The figures below are from a 2.1 GHz Xeon guest whose other 24 vCPUs were busy. Its speed varied by half between minutes, and a row
took up to 1.7 times as long with every core in use, so compare only within a row.

## The design

`ParallelPlan` gives each planned batch to the worker that is free first. With one worker the old plan runs, and decides as before.
The event loop starts batches and sends their answers; a worker only decodes and computes. Before a swap, admission plans for a moment
with no running batch, and batches are held once the queue has time for it.

A reservation at the end of the queue was rejected for that, on paper: every urgent request that overtakes would drop it.
A late worker counts as contention, not as a stop, since the others kept running. A 6 ms timer still shows real stops.

## Each change by itself

| Change | Measured |
| --- | --- |
| Workers, four cores, two runs: share of the runtime's rate | Tensors 80 to 89%; JPEG 53 to 60% at 96 px and 70 to 76% at 224 px. The study had 55, 70, 26 and 38% |
| The first convolution reads four pixels as twelve channels | That layer: 2.65 to 1.20 ms at 224 px. A row in a batch of 3: 11.4 to 9.4 ms. No gain at 96 px in a batch of 8 |
| Kernels of 128 channels and more get a zero point of -1, which selects the matrix kernel and so AMX | Such layers: 0.43 to 0.23-0.29 ms. A row: 9.4 to 8.5 ms, and 1.81 to 1.55 ms at 96 px |
| A colour JPEG skips Pillow's parsers, and a known header is parsed once | Admission: 85 to 39 µs. Decoding to 96 px: 2.5 to 1.9 ms. Busy cores: 81 to 88% |
| Batches of 28 ms for 15 | JPEG at 96 px: 1,100 to 1,170 frames/s; 24 ms are used |

Both kernels give the same features, bit for bit. Padding the colours to four channels took 2.09 ms, and space-to-depth 1.24 ms with a further copy.
AMX is slower for 64 channels at 224 px.

## What failed

- **One-row batches after a repair.** An idle worker takes a request at once, and a repair kept that rule. Each start then ran one row, which looked like
  a slowdown and caused the next repair: 224 to 374 requests expired at once. A repair now fills its batches.
- **Batches sized at the calibrated speed** took 50 ms with every core busy, and varied by more than the margin. They now follow the present speed.
- One worker more than cores, workers pinned to cores, `SCHED_BATCH` and a higher niceness left the cores no busier.
- A zero-copy RGBX image saves two releases of the GIL, but resizes 4% more slowly at 224 px. A faster resize would change the pixels.
- The benchmark of priorities answered only 29 frames/s at 224 px because its model was in float32.

## What remained then

[Performance](../docs/performance.md#resnet-18-on-several-cores) has the results. The aim of 90% of the runtime's rate is missed: the box has 65 to 93%.

- **The GIL limits small JPEG frames.** On seven cores at 96 px the box answered about 930 frames/s with a full queue and 30% of the cores idle; mosec answered 1,350 to 1,520.
  A worker takes the GIL back five times a frame, and waits about 0.3 ms each time while the event loop handles a burst of input. A switch interval of 5 ms,
  a time slice of 1 ms and a lower priority for workers gave 760 to 920. Next: decode in processes, or in one compiled call for each batch.
- **250 frames/s of 720p JPEG at 224 px on four cores** needs a faster machine than this one was: its runtime alone gave 241 to 268. In one run of 100 s into
  a drift, the box refused 0.4 to 27% in each 5 s, and its trainer finished no update. `benchmarks/photographs/four_cores.toml` is that scenario.
- **Eight cores**, with the load on a shared ninth. At 224 px the runtime, the box and mosec had 867, 804 and 789 tensors/s, and 561, 442 and 508 JPEG frames/s
  (medians of three). At 96 px both servers had runs with nothing on time, probably since the generator was starved, so those say nothing.
- **Hazards within 60 ms**, on one core at 224 px beside 240 other frames/s: 1,195, 1,198 and 1,198 of 1,199, which is 99.8% against an aim of 99.9%. The others were late.
  With batches of half the timeout, not a quarter, it was 2,683 of 2,697 in three runs at 280 and 300 frames/s.

## 250 JPEG frames a second on four cores

Each frame has 16 ms. These are one core's times on the busy Xeon, for a 720p JPEG of 119 kB and 224 px.

| Stage | ms | Limit |
| --- | --- | --- |
| libjpeg at half scale | 3.2 | 2.0, which an eighth of the scale still takes: entropy decoding |
| Copy and resize | 1.3 to 2.1 | Any faster filter changes the pixels |
| Normalising and rounding the input | 0.4 | About 0.1, with a table; not built |
| Backbone, in a batch of 3 | 8.1 | 1.81 GMAC take 6.7 ms at VNNI's 128 a cycle, and 0.85 ms at AMX's 1,024 |
| HTTP and admission | 0.5 | |

AMX's peak is out of reach here. For the four kinds of 3x3 layer, ONNX Runtime's better kernel took 0.47, 0.46, 0.36 and 0.46 ms, and oneDNN's 0.30, 0.29, 0.28 and 0.46.
oneDNN adds the bias after scaling, so it would round some activations differently, and an answer would no longer be reproducible. Two output pixels as one were slower.

| Change | Measured |
| --- | --- |
| A drift's allowance withholds one worker, and no longer idles all: the trainer has one thread | The trainer gets 0.32 to 0.43 of a core. In virtual time, 6.7 points of refusals buy 0.33; idling four workers for as many would buy 0.08 |
| A frozen pass scales by one batch norm, and measures moments in blocks that fit the cache | An alignment pass at 224 px: 1.3 to 0.85 s, and 641 to 492 MB. A pooled step: 1.1 to 0.65 s. The results' sums were equal |
| [A larger sample of late labels](box-memory.md#below-the-frame-store) | The first version came 38 s into the drift, where there had been none |
| Processes decode, and a free worker starts before the answers are sent | On seven cores at 96 px, 800 and 846 JPEG frames/s became 904 and 828, in separate runs, the later with about a core taken by other work. Idle cores: 2.9 to 1.6. Three later runs had 88% of mosec's rate, where it had been 66% |

**Compute was not the only reason for no update.** With 0.4 of a core the box still had none. Alignment lowered this model's confidence, from 0.81 to 0.70, and so was rejected; and too few labels matched.

**Hazards.** An urgent request overtook only if it would be late, so many ended just when they were due, with a margin of 13 ms. Now the highest priority goes first, and a batch
is rounded to the nearest row of its limit, not up. In virtual time with stalls of 18 ms, 60 late and 36 refused of 9,000 became 0 and 2; the rounding lowered the 99th percentile for 11 ms rows from 45 to 30 ms, for 1.5% of the answers.
On one core, 13,785 of 13,795 were in time, in five runs. The old rule had 6,591 of 6,597 in three runs beside them, so those runs do not separate the two.

**Short timeouts on mixed requests are still late.** Two workers were overloaded with pipelined requests of one to three rows or odd JPEG files, a fifth of them with priority 1 and 70 ms.
In 30 s, 39 got 504 beside 5,643 answers, and 31 of those were behind another request of their connection. Such a request cannot overtake, so it probably ends when it is due, with a margin of 14 ms. The old rule had this too.

## Admission

- **An overload's onset.** A delay of 7 to 14 ms after a batch counted neither as overhead nor as a stall. With 8 ms, 279 of 31,700 answers
  were late in 40 seeds of virtual time. Counting it left 31, and a guard for each of up to two batches in line left 6, with no fewer answers.
  With 12 ms, 690 became 119; that is an abrupt slowdown. A guard for the running batch too starved a box that is stopped periodically.
- **Expensive images.** Others are admitted as if an image of over 20 ms took twice as long. Decoding before admission would bound any
  error, but wastes that time in an overload.
