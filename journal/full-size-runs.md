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
had none at 117,000/s in two of three. The suspects were 5e90e97
(earlier batches, the gap rule), 5edb495 (twice the shards) and fd41740 (refusals on a saturated lazy box).

## The regression was CPU time, from two changes

We reverted the first two suspects one at a time, on one machine, and sampled the CPU time of each priority
during `rate_steps`. That scenario sizes the generator for its last step, so it had 31 shards in place of 16.

| Build | Cores at 93,000/s: servers, generator | Highest step with none late |
| --- | --- | --- |
| b1f6e05, two runs | 19.9, 6.4; 20.2, 6.3 | 105,000/s in both |
| Without 5e90e97 | 18.0, 6.3 | 129,000/s |
| Without 5edb495 | Not sampled | 129,000/s |
| `v0.1.0`, two runs | 17.7, 5.2; 16.2, 4.7 | 129,000/s in both |
| **With a tick that grows with the shards (8ff1cc2), two runs** | 17.8, 4.9; 17.6, 4.9 | 129,000/s in both |

Neither change was a defect. Each cost one or two cores, and a step of 12,000/s costs only 1.3, because most of the
fleet's CPU time is per batch and not per request. The host's speed also moved by about 10% between these runs, so the
servers' column overstates what 8ff1cc2 gained. Variants that ran side by side in one fleet give the gains:

| Change, on a quarter of the boxes or shards | CPU time at 93,000/s | Kept |
| --- | --- | --- |
| Generator: a tick of 3 ms in place of 1.5 | -12% | Yes; see [the generator](load-generator.md#the-tick) |
| Servers: the old target of 65% of the deadline | -6% on surging boxes, -8% on quiet ones | No: it doubles the refusals, to about the 0.3% limit |
| Servers: up to 5 rows one at a time, and 3 rows modulo 4 padded | -2% on surging boxes; quiet ones had unequal rates | In part |
| The same, with the weights on a huge page | Under 1% more | No |

Alone on a core with cold weights, OpenBLAS's Haswell kernel took 290, 385, 396 and 480 µs for 4-7 rows, and one row at a
time took 246, 274, 307 and 347. With the AVX-512 kernel the two are within 10% there, so the limit went from 3 rows
to 7. Transposed weights, and splitting the matrix into blocks of 16-128 rows or columns, gained nothing.

**The break is a cliff.** It comes when servers and generator together need about 29 cores; Linux keeps 5% of each core from
real-time threads. A server's mean wait for a core goes from 30-90 µs to 1-4 ms in one step. Margins then rise to 45 ms,
surging boxes refuse, and a box that refuses reads its sockets every 15 ms, which adds a third to the wake-ups. We expected
that breaking this feedback would move the cliff. One run each, with steps of 129,000 to 165,000/s:

| Servers | Late at 129,000, 141,000, 153,000 and 165,000/s | Wake-ups/s at the last |
| --- | --- | --- |
| Unchanged | 0; 0; 0; 61,364 | 46,000 |
| Rare reads even while refusing | 0; 0; 6,693; 25,581 | 35,000 |
| That, and a target of 70% once timers are 2 ms late | 14; 4,532; 21,316; 71,089 | 35,000 |

The host slowed by 6-9% during the series, which hides any gain. But the first late requests come while the mean lateness
is still about 1 ms, against 0.6 normally, so a box has no signal in time to act on. Both were dropped.

On a separate machine, in one of three runs, a shard fell 10.7 s behind during the 153,000/s step. The run reported it.
We suspect a lock held by a thread of lower priority, which gets no core in that state, and did not trace it.

## A run on a contended host (5a8da06)

During one `upload_flood` the host withheld 0.4-6.4 cores, where earlier runs had lost under 0.1, and the servers' work took
about 20% longer. 520,160 of 45 million requests were late, from the first second on. The real-time servers left the
coordinators almost nothing: three rounds committed 187, 54 and 24 updates, 10-29 s late, the fourth was skipped, and no box
received its receipt in time. P2 to P4 held. That machine also had etcd 3.4.16. We stopped the `stadium_exit` that followed after two
minutes, when the host was withholding 8-17% of the CPU time and requests were late before the surge.

## After the scheduler's fix for the onset of an overload (1616add)

The figures are in docs/performance.md: of four long runs, one had no late request. Two of the others coincide with time that the
host withheld. The run with 1.1 million late lost only 130 s of vCPU time in all, but its generator fell 1.4 s behind, and we
have no trace of it. The last had five late requests, from 242.6 s, between a leader's crash and the commit that followed. We did not
repeat any of them. At 896c4bd, on a quiet host, both scenarios had had none.

The round that had counted 826 updates counted 1,000 in both runs on a quiet host. The machine differs too, so that does not
show that the larger upload budget was the reason.
