# Replay of the metered device, and shedding on a crowded host

This replaces the pacing of [short-memory.md](short-memory.md). Unless stated, a figure is one run of 24 s on two vCPUs of a
busy 2.1 GHz Xeon guest, as root. Three boxes in ten surge, so 90 boxes get 8,350 requests/s.

## Problem

With 90 boxes, 4,200 requests/s were on time and 0.45% were late; 0.2.0 had 5,000 and 0.34%. A metered box that was stopped for
75 of each 100 ms answered 61/s, because its device idled whenever its server did. A server woke twice for each batch.

## Replay

A prototype had replayed the device in a second core, which chose each batch's start with hindsight and lacked the refusal
budget. We kept one core and gave it two times instead: that of the device, which advances with the receive timestamps, and that
of the process, in which stalls are measured. The replay is causal, so the simulator's results do not depend on when the server wakes.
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

The signal is the run-queue part of a timer's lateness, so a stop or a hypervisor's stall sheds nothing. The limit falls with the square
root of the number of cores. With 520 boxes on eight EPYC vCPUs, 1.4, 2 and 3 ms before that division gave 31,000-39,000, 42,000-43,000 and 47,000
answers/s, with 0.29, 0.03 and 0.17% late, mostly at the surge's start.

Those runs had a bug: recording a stall consumed the reading of the run-queue time, so waits over 24 ms counted as none. A mutation that
survived its test, and a run with a hog, showed it. The fix took that run from 5,810 late requests to 195, and 120 boxes from 0.12% to none.
