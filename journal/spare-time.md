# Shedding on a host with spare time, and the scheduler's own cost

All runs are on four vCPUs of a shared guest whose speed varied by a quarter within minutes.

## Stalls are not crowding

A box sheds by its waits in the run queue, and a stall of all cores is such a wait. No statistic of one box's waits separates the two well: it has about seven samples
in half a second, and a lower cap for each sample moves the limit for real crowding by a factor of 1.4 to 2 (on paper). So a box that would shed now reads `/proc/stat`.
While over 6% of its cores is idle or niced, waits that the margin covers count for a quarter. Trainers are niced for this.

| 100 boxes, 35 surging, `dense_host.py --stall 0.1`, 25 s, one run each | Refused | Late | Idle |
| --- | --- | --- | --- |
| Before | 16.2% | 0 | 26% |
| With spare time | 0.10% | 0 | 29% |
| And the wider margin below, with 2% more withheld | 0.36% | 0 | 29% |

A reading every 0.3 s took 4.5% of the servers' time on a full host, so a box that finds no spare time now waits 1 s.

**Stalls add up.** The late requests that remain meet several stalls in a row, on busy boxes that had planned them for 100 to 120 ms. So waits of over 6 ms that recur widen the margin from 30 to 45 ms.
Side by side under the same stalls, with arrivals in clumps and 340,000 requests for each build, 69 late became 10 in one run, and 451 became 386 in another. That cost 3.5% of CPU time an answer and
2 points of refusals (0.3 with Poisson arrivals, in virtual time). With 150 boxes, which fill the four cores, it did not help: 34 late without it, and 278 and 140 with it, nearly all in one second of each run.
A full host therefore keeps its margin, and there **the aim of under 0.01% late is missed**: 0.012% with 160 boxes, with 17% refused.

## Beyond the peak

A shortened `host_overload.toml`, with the fleet on two cores and the generator on two others. The builds ran one after the other, so drift is part of each difference.

| Boxes | Offered/s | Before: on time/s; late | Now |
| --- | --- | --- | --- |
| 84 | 17,000, then 25,400 | 11,700-15,700, then 14,500; 509 | 16,300-16,700, then 20,000-23,900; 0 |
| 100 | 20,200, then 30,300 | 9,900-11,400, then 9,100; 625 | 10,500-18,300, then 10,100-11,700; 1,962 |
| 120 | 24,200, then 36,300 | Not run | 7,100-10,000, then 10,700; 8,754, and 319 lost |

With 84 boxes the first rate is the peak, and 1.5 times that gets more answers, since batches grow. **Further out, goodput still falls to about 60% of the peak.**
A refusal there costs 40 to 57 µs (derived) against 70 to 85 for an answer, so freeing 15% of the servers' time takes half of the requests. Of a refusal, 17 µs are its own and
about as much is its share of a wake-up. Every late or lost request but three came in the one second in which the load rose tenfold to beyond the peak; the clients then open their connections,
which is the probable cause. Nothing here ran with 1,000 boxes.

## The scheduler's cost

The scheduler takes about 12 of a server's 128 µs an answer, and its cost is the number of distinct functions that a wake-up runs. Builds ran side by side under one generator.

| Change | Server time | Cost | Kept |
| --- | --- | --- | --- |
| Estimates are updated every second while the rate is steady, and a replayed batch that took as predicted skips the median | -1.2%, -1.6% | 0.1 to 0.2 points more refusals on nearly full devices | |
| The same, but every 0.2 s after a refusal | -2.2% | None seen | Yes |
| Wake-ups on a grid of 5 ms; of 10 ms | +2.7%, -3.6%; +1.5%, -1.5% | 1 to 5 ms at the 99th percentile | No |
| On a grid of 20 ms | -5.5%, -5.6% | 12 ms there, 0.5 points more refusals, and waits no longer show crowding | No |
| A target of 100 ms; of 110 | 0; -2.5% | 5 ms; 9 ms there | No |

A prototype had gained 15% from each of the last two. Here the margin and the headroom end a batch by 98 ms whatever the target, and they are what covers a stall.
A surging box could wake 14 times a second in place of 20 if it ran small batches and answered several at once (on paper), but those would use all of the device's time for training.
