# The cost of the common request

1,000 boxes of 0.4.0 fill 32 cores, since a server takes about 200 µs a request. The target was 40%
of that. **The result is about 80%, a clear miss.**

Real servers with the metered device ran on eight Xeon vCPUs (2 MB of L2 each, Python 3.11 without
profile-guided optimization). Three boxes in ten got 263 requests/s and the rest 20, with 5% labelled.
The host's speed varied by 20% between minutes, so builds ran at the same time under one generator,
30 to 60 boxes each, for 4 to 10 s. Each figure is one run, with about 3% of noise. These runs did not
record the time that the hypervisor withheld.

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

The cost follows batches, of which there are 0.12 a request. Each streams 2 MB of weights through the L2
cache, so the next code is cold. `ServingCore.submit` took 16 µs at its first call in a wake-up and 4.5 at
its fourth; a send took 31 and 8. A forward pass takes 270 µs for 2 rows and 490 for 14.

## Each change's own gain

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

## Tried and left out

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

Not tried: one forward pass for two consecutive batches of a replay (an estimated -6%), one class in place of the engine, the device and the
endpoint (an estimated -15%), and servers without real-time priority.
