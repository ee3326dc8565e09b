# The cost of the common request

1,000 boxes of 0.4.0 fill 32 cores, since a server takes about 200 µs a request. The target was 40%
of that. **The result is about 70%, a clear miss.** A first attempt shortened the old path, and reached 80%. The second replaced it for common requests.

Real servers with the metered device ran on shared Xeon vCPUs (2 MB of L2 each, Python 3.11 without
profile-guided optimization). Three boxes in ten got 263 requests/s and the rest 20, with 5% labelled.
The host's speed varied by 20% between minutes, so builds ran at the same time under one generator,
30 to 60 boxes each, for 4 to 20 s. Each figure is one run, with 2 to 3% of noise. Those runs did not
record the time that the hypervisor withheld.

Two whole fleets also ran at once on six busy vCPUs, each as `dense_host.py --boxes 70 --policy dpp,serving.target_latency_ms=90`. None had a late request.

| Run | 0.4.0, µs a request in the surge | Now | Share | Withheld by the hypervisor |
| --- | --- | --- | --- | --- |
| 1 | 189 | 140 | 74% | Under 0.1% |
| 2 | 206 | 143 | 69% | Up to 2.9% |
| 3 | 189 | 132 | 70% | Under 0.1% |

## The roofline

| In one run | µs a request |
| --- | --- |
| 0.4.0 | 197 |
| A prototype with no HTTP parser, swaps, metrics, cameras or fairness, and an eight-line admission rule | 91 |
| The same with INT8 weights, whose answers differ | 75 |
| The same with no forward pass | 44 |

So on this CPU even the prototype needs 46%. An earlier study on Zen 5 had it at 50%, at 52% with
`ServingCore`, a wake-up grid and group commit, and at 33% only with INT8 and its own admission rule.
That study also measured mypyc (-3%), Cython (-2%), array operations over a batch (+16%) and io_uring (+4%).

A sampling profile of 200 servers with the new loop gives the same bound. They took 120 µs, for which 0.4.0 would need about 170.

| Part | µs a request |
| --- | --- |
| The matrix products. From the L3 cache, 2 MB take 100 µs, which is all of a pass of 2 rows; 12 rows take 230 | 20 |
| NumPy's other calls, and choosing the classes | 18 |
| Sleeping and polling; `recvmsg`; `send`, which on loopback also delivers the reply | 13; 6; 10 |
| **All that float32 and TCP need: 40% of 0.4.0, with no scheduling, HTTP or labels** | **67** |
| Labels, with their fsync | About 10 |
| The core, the meter, matching, replies, counters and the frames for labels | About 43 |

The cost follows batches, of which there are 0.14 a request, since each finds the caches cold. `ServingCore.submit` took 16 µs at its first call in a
wake-up and 4.5 at its fourth; a send took 31 and 8. A bytecode costs about 100 ns the first time that a wake-up runs it, and a tenth of that afterwards.
A quiet box has 2.3 requests a batch, so they cost 330 µs each, against 90 in a surge.

## The second attempt: one loop

`Intake` reads and matches a wake-up's requests against templates of whole HTTP requests. `ReplayCore` admits them together, and a test compares its
decisions with those of `ServingCore`. `Replay` charges batches to the meter, and computes all that have started in one pass. Any other input takes the general path into the same core.

| Change | Before | After |
| --- | --- | --- |
| The loop, joint admission, and one store of answers that samples at eviction; two runs | 164; 151 | 148; 141 |
| A batch's start and end in one call, shared passes and no index lists for labels; two runs | 135; 141 | 132; 138 |
| Refusals inside the core's loop, on boxes that are offered 540 requests/s (0.4.0: 90) | 67 | 58 |

The general path had to stay for TLS, pipelines, JSON, images and large tensors, so the loop added about 450 lines and removed few. A label post still goes
through the general parser, which is about 1 µs of its 10.

| Tried and left out | Result |
| --- | --- |
| [Biases and the pixel scale folded away](alternatives/folded_perceptron.py), so that a layer is two NumPy calls | -3%, with the batch's general code bypassed too. It changes the rounding |
| The same with tiled thresholds; and preallocated outputs; and packed panels | -3.5%; -4%; -5.5%, for private buffers and a second shared copy of the weights |
| Weights in a huge page; transposed; spaced so that they use 3/8 of the L2 cache's sets | 0 to -2%; +3%; +3% |
| The heap in huge pages; `__slots__` in the core; `recvmsg_into` | -2%; +1%; 0 |
| Answering a busy box's batch 6 or 12 ms later, so that more batches share a pass | -2%, and a p99 that is 3 to 5 ms longer |
| A target latency of 110 ms | -2% |

INT8 was not built for the perceptron. NumPy has no such product, so every box would need ONNX Runtime and private weights, and the prototype's gain is 8 points of 0.4.0's time.

Wrong guesses: that the forward pass costs mostly its arithmetic. Without any, a server took 84 µs for 135; with a mere read of 2 MB, 101; and with NumPy's
calls on a tiny model, also 101. And that fewer bytecodes would pay in proportion: a surging box went from 1,880 a request to 1,300, but a wake-up still runs over 3,000 different ones.

## Beyond the peak

`dense_host.py --boxes 125 --scenario benchmarks/serving/host_overload.toml`, mostly with shorter phases, ran on four vCPUs that other programs of normal priority also used.
It offers 25,200 requests/s, and then 37,800. The generator takes 25 to 30 µs of the same cores for each.

| Build | On time/s in the overload | Late there | On time in the first two seconds after it |
| --- | --- | --- | --- |
| The loop, with each refusal going through three layers; one run | 18,900 | 0.94% | 93.5%, 98.8% |
| Refusals inside the core's loop; three runs | 27,600; 35,000; 33,900 | 0.12%; 0; 0.01% | At least 94.9%, 99.9% |

None was lost. With `--steal 0.25` at 25,200 requests/s, three runs refused 39%, 29% and 22%, and had 1,653, 906 and 566 late requests, all in the surge's first second.

**A larger overload still degrades.** With 160 boxes, 32,300 requests/s were already past the peak of about 28,000, and 48,400 followed. One run answered 19,300/s with 1% late. In the other, in which the hypervisor
withheld up to 6%, it collapsed to 9,100/s with 18% late and 24,000 lost, and recovered only when the load fell. A refusal still takes about 27 µs of a server and 24 of the generator, so at that rate
refusing everything needs two thirds of the cores.

[The collapse was the generator's](load-generator.md#the-generator-sustained-a-collapse), and [many late requests the kernel's](thousand-boxes.md#beyond-the-peak).

## The third attempt: the weights' layout, and refusals

Builds ran at the same time on six shared EPYC (Zen 4) vCPUs, as alternate boxes of 100 to 120, while the hypervisor withheld 1 to 40%. Samples of the Python stack, with half of the boxes surging at 151 µs a request:

| Part | Share |
| --- | --- |
| Matrix products | 24% |
| The rest of the forward pass, and choosing the classes | 12% |
| `send`; `recvmsg`; sleeping and polling | 10%; 6%; 8% |
| The scheduling core, the meter and the engine | About 13% |
| Matching, replies, counters, frames and labels, with no function above 4% | The rest |

| Change, by itself | Before | After |
| --- | --- | --- |
| **Contiguous panels of 32 columns, in a second shared copy;** two runs | 191; 188 | 179; 177 |
| **A shedding box refuses in a loop of its own,** per refusal | 59.6 | 54.9 |
| Prefetching the wake-up's 2,200 cache lines of code and objects with one `numpy.take`; four runs | 175; 199; 240; 175 | 169; 200; 235; 178 |
| Prefetching one line of each of their 460 pages | The first three | 167; 200; 234 |

The panels give the same bits. They gained 1.5% on a Xeon, but Zen reads a panel with its matrix's stride slowly. A load takes 3 ms more, and a host 2 MB for each model. A pass with cold caches, in µs:

| Rows | 2 | 12 | 18 | 30 |
| --- | --- | --- | --- | --- |
| Strided panels (before) | 371 | 593 | 653 | 843 |
| Contiguous, 64 columns; above 19 rows OpenBLAS packs them again | 267 | 371 | 454 | 888 |
| **Contiguous, 32 columns** | 270 | 414 | 474 | 611 |

In another run, blocks of 49 to 196 matrix rows were slower than strided panels, and a huge page saved 30 to 40 µs with contiguous ones only. Shared memory gets no huge pages on these hosts.
With OpenBLAS's AVX2 kernels, no panels beat the whole matrices (661 µs for 12 rows, against 709 to 893), so CPUs without AVX-512 gain nothing.

A late wake-up also cost more for each request: each one recorded the stall again, with two reads of `/proc`, and asked `TCP_INFO` for a FIN. Both now happen once or not at all. That was not timed by itself.

**A wrong guess: that a cold wake-up waits mostly for its data.** The [prefetch](alternatives/prefetch_objects.py) took 90 µs, against 7 with warm caches, and saved little more than that, of about 1,000.
Half of it was page walks. So the rest is on the side of instructions, or in objects that it missed; the guest has no hardware counters to tell.

**What stands in the way.** The products, the other NumPy calls and the system calls are 60% of a server, and the remainder has no function above 4%. TCP sends about four segments for each request, since a reply
comes after the 40 ms of a delayed acknowledgement. Half of a refusal and half of the generator are in the kernel. With 1,000 boxes, refusing everything at 302,000 requests/s would take about 22 of 30 cores.

## The first attempt: a shorter path

| Change | Before | After |
| --- | --- | --- |
| Matrices on cache lines, without labels. Alone, 12 rows take 146 µs for 260 | 158 | 153 |
| Fewer calls for each request, and one full wake-up for a quiet box's batch, without labels. These two were not measured apart | 153 | 132 |
| Labels: no job for a small post, a record packed without arrays, a plain thread for the executor | 159 | 149 |
| No output time for a small reply, so that a replay skips its idle time; rarer estimates on quiet boxes; the label thread's own eventfd | 162 | 155 |
| **All, against 0.4.0, in two runs** | 199; 195 | **155; 155** |

Labels cost 12 µs a request, for 31. The packed record is still a safetensors file of the same format, so nothing is
migrated. With `dense_host.py --boxes 250`, not alternated, the surge took 185 to 187 µs in one run of
0.4.0, and now 152 to 157 and 140 to 145 in two. None had a late request in 835,190; the hypervisor withheld under 0.1% and up to 0.7%.

| Option | Result |
| --- | --- |
| [Wake-ups on a grid](alternatives/wake_grid.py) of 10 or 20 ms | 161 and 178 against 158, in consecutive runs, and a p99 of 122 and 129 ms for 113. The prototype gained 7% and 15% |
| A target latency of 120 ms for 90 | -3% |
| A target of 110 ms that quiet boxes use too | -8%, but a quiet box would no longer cover a client's pause of 70 ms, which a fault test requires |
| Weights in a huge page | -4%. The shared copy would need a mapping at an aligned address |
| The heap in huge pages | -2%, and it is no longer shared after the fork |
| Weights packed into panels | No faster than aligned ones |

A wrong guess: that halving the calls would halve the time. A surging box went from 62 calls a request to 36, but only from 2,570
bytecodes to 2,040. The first test of the alignment showed no gain, probably because two builds replaced each other's link to the shared weights.
