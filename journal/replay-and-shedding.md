# Replay of the metered device, and shedding on a crowded host

This replaces the pacing of [short-memory.md](short-memory.md). Unless stated, a figure is one run of 24 s on two vCPUs of a
busy 2.1 GHz Xeon guest, as root. Three boxes in ten surge, so 90 boxes get 8,350 requests/s.

## Problem

With 90 boxes, 4,200 requests/s were on time and 0.45% were late; 0.2.0 had 5,000 and 0.34%. A metered box that was stopped for
75 of each 100 ms answered 61/s, because its device idled whenever its server did. A server woke twice for each batch.

## Replay

A prototype had replayed the device in a second core, which chose each batch's start with hindsight and lacked the refusal
budget. We kept one core and gave it two times instead: that of the device, which advances with the receive timestamps, and that
of the process, in which stalls are measured. The replay is causal, so the simulator's results do not depend on how often the server wakes.
A model whose arithmetic takes over a quarter of its metered time is not replayed, since that time would come after the batch's end.

| By itself | Before | Replay |
| --- | --- | --- |
| Stopped for 75 of each 100 ms, at 250/s: on time/s | 61 | 237 |
| Wake-ups per request: surging, quiet | 0.18, 1.64 | 0.14, 1.13 |
| Server µs per request: surging, quiet | 177, 688 | 178-183, 650-674 |
| Random periodic stops in virtual time: runs of 300 with a late request; refused | 1; 15.2% | 0; 12.8% |
| The same with a latency target | 18; 48% | 23; 13% |

The wake-ups include preemptions; the loop of a surging box runs once per batch. **Replay saves about 2% of the CPU time, and not the
prototype's 12%.** Most of what we had counted as the price of a wake-up is the first execution of cold code, which a batch still
pays once. Polling a quiet box at a fixed period would trade four wake-ups a second for 1.6 forward passes, which by these costs is a loss, so it was not built.
A higher target would save more, but it would save as much in 0.2.0, and leaves less room for a stall.

Replay does not replace the short time slice. We deleted that, and beside 16 busy processes the box then answered 216-225/s with up to 3 late, against 249 and none.

A replay sees every arrival, so a waiting batch needs no forecast. Idle units/s at 262 requests/s, the mean of ten seeds:

| Headroom, credit | No drift | Worst seed | Refused | With a drift |
| --- | --- | --- | --- | --- |
| Before: 10%, 20 s | 42 | 31 | 0.067% | 57 |
| Replay: 10%, 20 s | 48 | 18 | 0.039% | 57 |
| **15%, 40 s** | 51 | 39 | 0.042% | 55 |
| 20%, 30 s | 51 | 42 | 0.036% | |

We tuned these two because a test asks for 50 on one seed, which had been a lucky one. On an unused seed the figure went from 38 to 53.

## Shedding

An answer of a surging box costs about 170 µs and one of a quiet box 650, since most of the cost is per batch. If real-time threads
fill 95% of a core, the kernel stops them for 50 ms, and that makes requests late. These runs, of 90 boxes, came before requests were made cheaper.

| Rule | On time/s | Late |
| --- | --- | --- |
| Pacing of batches (before; 40 s) | 3,900-4,600 | 0.45% |
| A wake-up that is 8 ms late refuses what it reads | 3,900-4,100 | 0.37% |
| The same at 2 ms | 2,800-3,100 | 0 |
| At 4 ms, and a wait in the run queue widens the margin | 2,600-2,700 | 0.09% |
| At 15 ms, with niceness -20 or -5 in place of real-time priority | 2,100-3,500 | 7%, 12% |
| At 4 ms, but only requests that need a new batch | 4,100 | 0.66% |
| That at 10-15 ms, and all servers pause for 4-6 of each 40 ms | 3,800-4,100 | 2.5-4.1% |
| Shed while the mean lateness of 0.5 s exceeds 1 ms, and sleep meanwhile | 2,800-3,000 | 0 |
| **The same, with a higher limit for a busy box** | 5,700-6,100 | 0.001% |
| That, but updated every 0.2 s and not at each wake-up | 5,300-5,900 | 0.09-0.18% |

A rule without memory oscillates, because an admission costs its CPU time 90 ms later, and it leaves small batches. The common pause
was meant to give normal threads their 5%; the kernel's stalls continued. What gains is shedding the quiet boxes first. That is unfair
to them, but it happens only on a host that is too small, and it loses the fewest answers.

The signal is the run-queue part of a timer's lateness, so a stop or a hypervisor's stall sheds nothing. At first the limit fell with the
square root of the number of cores. With 520 boxes on eight EPYC vCPUs, 1.4, 2 and 3 ms before that division gave 31,000-39,000, 42,000-43,000 and 47,000
answers/s, with 0.29, 0.03 and 0.17% late, mostly at the surge's start.

Those runs had a bug: recording a stall consumed the reading of the run-queue time, so waits over 24 ms counted as none. A mutation that
survived its test, and a run with a hog, showed it. The fix took that run from 5,810 late requests to 195, and 120 boxes from 0.12% to none.

On 32 vCPUs the square root gave 0.32 ms, and with three cores reserved for the coordinators, 1,000 boxes refused 13% of a surge. With 0.71 ms and no
reserved core they refused 1%, but 0.8% were late at 153,000/s, and a round with 15 s of grace counted 668 updates of 1,000. Other work disturbed
those three runs. We chose values between them, the cube root and two cores, so what the reserved cores gain by themselves is not known.
On eight vCPUs, one reserved core made no clear difference.

## Against 0.2.0

`surge_and_flood.toml` with 1,000 boxes on 32 vCPUs, in this order:

| Release | Late | Of these, in a stall of a core | Refused | Server µs per request | Withheld | Updates counted | Commit delay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| This | 0 | | 0.12% | 174 | 5.5% | 1,000 | 9.8 s |
| 0.2.0 | 3,502 | 3,289 | 8.7% | 220 | 6.8% | 727 | 6.0 s |
| This | 17 | 17 | 10% | 161 | 14% | 1,000 | 17.2 s |
| 0.2.0 | 2,908 | 2,876 | 16% | 198 | 14% | 947 | 3.8 s |
| This | 0 | | 0.47% | 171 | 7.8% | 1,000 | 11.1 s |
| 0.2.0 | 0 | | 0.31% | 218 | 5.8% | 1,000 | 3.6 s |

A stall counts if it is on any core, and it may be the kernel's limit on real-time threads, which the load itself causes. At 153,000/s, one run of
0.2.0 answered 68,000/s with 0.24% late, and still refused a quarter in the 10 s after that load. This release then refused 0.15%.

- **The aim of 30% less server time is missed: it is 19-22% less**, nearly all of it by [the cheaper request](cheaper-request.md). The forward pass is still
  a third of a server, and the scheduler and its loop are a fifth, with no function above 5%. Removing calls from the core's hottest function gained 0.3%.
- An agent takes 14-24 µs per request before the flood, against 8-18, and the flood's commit is later. We did not find out why.
- **The aim of fewer lines is missed.** `scheduling/` and `box/serving/` have 4,979, against 4,905. `scheduling/` has 60 lines of constants, against 72.
- Under a CPU shortage, 13 of 16 cases have none late and 80% of the possible answers. The other three, with rows of 20 ms, answer 14, 6 and 0 a second;
  0.1.0 answered 9, 5 and 0 on another machine. One of their nine runs had a late request.

## Whole scenarios on eight vCPUs

**None of the [six runs](serving-figures-0.5.0.md#whole-scenarios) was free of late requests.** One host withheld 29% of the time. In four other runs nearly all came in bursts
120 s apart: at 44, 164, 284 and 404 s in one run, and at 173, 293 and 413 s in another. The phase differed between machines that had started together, and
early commits did not move it, so we take it for a periodic task of the host. 0.2.0 was not run beside these. In two alternating pairs of 90 s on such a machine,
before the fix above, it had fewer late requests: 153 and 53, against 366 and 218. Its margin grew in such a burst, and ours does not. These machines force OpenBLAS's AVX2
kernels, and there a server saved only 8-15%.

## Why requests are late under faults

| Chaos runs, four at a time on 8 vCPUs | With late requests | In a stall of a core | By the generator's lag | Others |
| --- | --- | --- | --- | --- |
| Metered, `--damage`, seeds 7100-7147 | 8 of 48 | 203 | 28 | 0 |
| Metered, seeds 600-623 | 0 of 24 | | | |
| Native, seeds 500-539 | 4 of 40 | 0 | 0 | 256 |

- **The host** explains every late request on the metered device. Its stalls also come as bursts of 3-7 ms on all cores at once. Freeing
  3 GB in an idle guest was followed by such stalls from 1-2 s later, so they may be the hypervisor reclaiming memory.
- **A model's load.** Three of the native runs were late just before a swap, by up to 36 ms. We infer that the loader, at niceness 10 among seven boxes on a core,
  was preempted while it held the GIL. It now has that niceness only on a busy device; those seeds were not run again. On the metered device it had the opposite fault: a real-time thread ignores
  its niceness. That may explain the four `slowdown` replies of [the independent check](independent-promise-check.md).
- **Short timeouts** were five of that check's twelve unexplained replies. A timeout of 35 ms had a margin of 4.7 ms, and now has 9.7. After these two changes for
  the metered device, four of its stages (`scales-int8`, `1` and `int8` twice) had one unexplained reply: 72.1 ms against a timeout of 66.1, with a client's stall of 6 ms.
- **Seed 531 is not fixed**: 166-237 late refusals, against 82 in one earlier run. Three boxes that share a core with four more, and are stopped half of the time, resume
  with about 4,000 connections in their listen queues. A new connection cannot be accepted before those, so the first 0.1-0.2 s of requests are late.

## Shedding beside other work

The limit cannot tell other servers from unrelated busy processes, whose load does not fall when a box sheds. Beside four of them on its core,
an unprivileged box with a target answered 26-33 of 250 requests/s and 7-13 of 20, in two runs of 5 s. With pacing it answered 90-92 and 18-19.
Beside two it answered 212 against 172, and beside one all. None was late, and service was full again within 2 s. This is not fixed.
