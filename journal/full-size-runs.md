# Fitting 1,000 boxes on 32 cores

**Problem.** The first full-size run (d42ab93) saturated the machine: 7.3 million of 11.7 million
requests were late, the generator fell 5 s behind, and a round took 50 s to commit. Surging servers
used 15 cores (190 µs a request), quiet ones 8-12 (600-880 µs) and the generator 5.

## Guesses that were wrong

| Guess | Measurement |
| --- | --- |
| Memory bandwidth, since every batch reads 2 MB of weights | 32 cores read 212 GB/s, and the fleet needs about 40 |
| Huge pages for the weights | Cold forward pass on 32 busy cores: 281 against 302 µs for one row, 505 against 646 µs for 20. No gain on 16 cores |
| A faster interpreter | Debian's optimised Python 3.11 against an unoptimised build, 220 boxes: 4.96 against 5.08 cores |
| OpenBLAS's AVX-512 kernel instead of Haswell's | 5.83 against 5.43 cores, on a noisy machine: no gain |

The interpreter was 43-50% of the profile, yet a faster one gained nothing, which points to cache and
TLB misses. A wake-up costs 250-400 µs whatever it does, and every box woke 42 times a second.
Compiling the request path with mypyc would share its code between boxes; we did not try it.

## What worked

1. Fewer wake-ups and batching on quiet boxes, then real-time priority. Each one's gain is in
   [serving-request-path.md](serving-request-path.md). Switching the servers of a running 200-box fleet
   to `SCHED_RR` ended its recurring 20-130 ms stalls, even with mypy running on the same cores.
2. Real-time priority for local coordinators. In `upload_flood` they spent 71% of their time in a run
   queue behind the servers, while 20% of the machine was idle, and niceness did not help.

| `upload_flood`, 1,000 boxes | Updates counted in a round |
| --- | --- |
| Coordinators at niceness -15 | 292, 235 |
| The same run, after switching them to `SCHED_RR` below the servers | 804, 821 |
| A later run, also with batched forwards and boxes that return to a restarted replica within 30 s | 1,000 in all four rounds |

The last two changes were not measured apart at this size. The first of these runs had 1,290 late
requests in five seconds after its last commit, and the second had 164 in one second. Both times the
generator stalled too, by up to 84 and 59 ms. [stalls.md](stalls.md) continues the search.

## The first complete build against the last

`mirabel run rate_steps`, alternately, on a separate 32-vCPU machine. The host withheld so much CPU
time from some runs that only the least affected run of each build says anything about the code.

| Run | Build | vCPU time withheld | Late at 93,000/s | 105,000/s | 117,000/s | Refused at 93,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5d55c7c | 178 s | 284,159 | 389,539 | 405,164 | 26.2% |
| 2 | 02e15c6 | 93 s | 0 | 1 | 1,384 | 0.36% |
| 3 | 5d55c7c | 9 s | 20,651 | 106,650 | 249,804 | 3.9% |
| 4 | 02e15c6 | 678 s | 258,515 | 339,601 | 340,577 | 23.4% |
| 5 | 5d55c7c | 1,726 s | 1,482,594 | 1,982,463 | 2,202,273 | 7.6% |
| 6 | 02e15c6 | 466 s | 403,249 | 12,695 | 0 | 12.9% |

## With slack for pauses and the new upload path (896c4bd)

`upload_flood` and `stadium_exit` ran once each, and neither had a late request. The generator's lag stayed
under 17 ms, so these runs did not meet the long pauses that the slack is for.

One round of `upload_flood` counted 826 updates, where earlier runs had counted 1,000. To see whether the new
upload path was the cause, we ran three floods at peak in 30 s rounds, with the leader killed in the last. The
new coordinator counted 1,000 each time, and committed after 2.6, 0.4 and 2.5 s. The previous one, with the same
boxes, counted 1,000, 1,000 and 986, after 0.5, 0.5 and 3.1 s. One run each does not separate them. The machine
was 78% busy, and the boxes' servers, which now use about 9% more, preempt the coordinators.

`rate_steps` then showed a regression: late requests from 93,000 or 105,000/s in four runs of four, while `v0.1.0`
had none at 117,000/s in two of three. The suspects are 5e90e97
(earlier batches, the gap rule), 5edb495 (twice the shards) and fd41740 (refusals on a saturated lazy box).
None has been reverted by itself yet.
