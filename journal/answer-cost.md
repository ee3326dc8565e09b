# The server's CPU time for each answer, a fourth attempt

In `uneven_surges` a server took 128 µs for each answer, and the goal was 80. **It is missed by far: the changes below take about 6 µs
off plain HTTP.** They take a fifth off TLS. A prototype with no labels, metrics, swaps or general HTTP needs about 78 on this host.

## Method

Four vCPUs of a Zen 5 guest whose other cores were busy; Python 3.11 without profile-guided optimization; OpenBLAS held to its AVX2
kernels by the machine's `OPENBLAS_CORETYPE`. The guest has no hardware counters. The host's speed drifts by 15%, so two to five builds
ran at the same time: 100 real metered servers in all, 35% of them at 250 requests/s and the rest near 20, in clumps of three. Each build got **the same
arrivals**, 17 ms apart. Two copies of one build then agree within 1 to 2.5 µs. Each figure is one run of 7 to 15 s, with no agents or
trainers, and the withheld time was not recorded; it was under 0.8% in the whole fleets that ran in between.

## Where the time goes

`perf` on a whole fleet of 100 boxes, in µs an answer:

| Part | µs | The least that it could be |
| --- | --- | --- |
| The interpreter, libc and msgspec | 69 | About 25, in the prototype |
| The kernel: `send` 13, `recvmsg` 3, sleeping 3, the labels' fsync 2, `epoll` 2, page faults 2 | 29 | 24 |
| OpenBLAS: multiplying 10, packing 6, products of single rows 6 | 23 | 9 of arithmetic, and reading 2 MB for each pass |
| NumPy | 5 | 3 |

The main thread has 94%, the label thread 4.5% and the loader 1%. The log threads take no measurable time. A surging box wakes 28 times
a second and takes about 105 µs an answer. A quiet one wakes 11 times and takes 250, which is a quarter of the total. A surging box has 19
batches and 13.5 forward passes a second. Each wake-up costs about 350 µs whatever it does, and each pass as much again.

Over half of the evaluation loop's samples are at the first load from an object: an attribute's value, a module's keys, a constant. The rest of
the interpreter's are spread over many functions. No function is worth more than 2 µs, so removing a part is the only test of its cost:

| Removed | µs saved |
| --- | --- |
| The forward pass | 37; 31 with AVX-512 |
| Everything in answering but the send: formatting, counters, frames and the answers kept for labels | 11 |
| Charging the meter, and publishing it | 4 |
| The estimates of rate and crowding | 3 |
| **All but the prototype**, without labels | 108 to 74 |

## Changes

| Change, by itself | Before | After |
| --- | --- | --- |
| A box on a variant divides a batch between two models, and woke for each part. **One wake-up now answers both,** if that is before the margin. 27.7 wake-ups a second become 22.5 | 123.2 | 118.8; 120.3 |
| **The meter's state is five words** on the counters' page, with a sum for a checksum, and no named tuple, `struct` or CRC | 98.9 | 96.8 |
| **TLS uses the common loop,** and no longer reads until OpenSSL raises an exception | 182.7 | 144.2 |

The first delays the answers of such a box by up to 6 ms, and those of its stable cameras to the end of the whole batch. The gains do not show with JSON (210 before and
after), JPEG files of 160x120 (437 and 434) or gRPC (345 and 355, before its own changes), which take the general path.

### Together

With every other change to the server of that time, and the surging boxes on a variant. In µs an answer:

| | 0.5.0 | Before | After |
| --- | --- | --- | --- |
| At the same time, three runs | 124; 136; 140 | 125; 137; 141 | 118; 128; 130 |
| TLS; gRPC; one run each, with one model and no labels | | 165; 352 | 129; 304 |
| `uneven_surges` with 100 whole boxes, one after another, with 0.2 to 0.7% withheld | 133 | 128; 127 | 125; 130 |

**The whole fleets do not resolve the gain.** The generator, whose work was the same, took 41 to 43 µs in those runs, and most in the two after the changes.

## Tried and left out

| Option | Result |
| --- | --- |
| Folded biases and `argmax`, with no broadcasting | -3 µs; -6.5 with AVX-512. A large negative bias would cost precision |
| The same arithmetic in one function; `argmax` alone; no pixel scaling; no bias | 0 each |
| With AVX2: panels of 32 to 128 columns; the weights as the other operand; transposed; halves that fit the L2 cache; other limits for products of single rows | 0 to +6 |
| The weights, or the heap, in huge pages | 0 to -1 |
| [Prefetching the objects](alternatives/prefetch_objects.py), also with huge pages; `PYTHONMALLOC=malloc` | +3; +6 |
| Replies joined from cached parts; tokens from a table; ids left undecoded | -1.4; 0; 0 |
| A list for the kept answers' dictionary; a read buffer of 1,500 bytes; Reno for BBR | 0 each |
| [Later wake-ups](alternatives/late_wake_up.py), so that batches share a pass: by 15 ms; by 30 ms; always at the due time | -2; -4; -6. Each spends the time after the target, which also covers stalls and clients' delays |
| Wake-ups on a grid of 8 ms; of 20 ms | -1.5; -4, which is what such a delay gains anyway |
| Computing a divided batch's second part in the previous batch's pass | 0 |
| A target latency of 110 ms | -3 |
| Leaving a gRPC connection unread until the batch ends | 355 to 198, but 8.0% refused for 6.0%, since all calls of a read are dated at the previous one |

Two things that the product does not choose matter more. Without `OPENBLAS_CORETYPE` it took 103 µs for 111.5, with Debian's optimized Python 108, and with both 98.

**Wrong guesses.** That each distinct Python function costs 0.5 µs, as the meter's suggested: flattening the forward pass gained nothing, so its cost was
the cold library and pages. That samples show what can be saved: they gave 19 µs to the forward pass's Python and NumPy calls, and removing most of those saved 3.

## Refusals

On a box whose device is overloaded, a further refusal costs 17.5 µs, of which about 11 are its two system calls. The 37 that were measured on a
crowded host probably include the wake-ups, which refusing does not remove. So the path was left as it is. In one run of `host_overload` with 72 boxes
on two cores, and two more for the generator, the peak was 13,100 to 14,500 answers a second. At 21,700 requests a second 13,000 were answered, none late or lost, and
97% were on time in the second second afterwards. With 125 boxes and one core for the generator, that fell 2 s behind, and nearly every request was late.

## What stands in the way

A surging box cannot wake less often: a batch of 13 rows takes 43 ms of the metered device, so two cannot end within one deadline and still leave the margin.
The kernel, OpenBLAS and NumPy take 57 µs, which leaves 23 of the 80 for an interpreter that now takes 69. The prototype has that little only because it has one
function for each wake-up and an eight-line rule for admission.
