# The acceptance runs for v0.1.0

`v0.1.0` is 9e33323, the first commit to pass every check below. It differs from 9fdb9f1 only in
documents, so they share a column. Each entry is one run; an empty cell was not run.

| Check | 75d4a83, a8dc39d | f31d2a7 | 0e186f0 | 9fdb9f1, 9e33323 |
| --- | --- | --- | --- | --- |
| `.ci/run` on 2 cores | 2 tests failed | 2 tests failed | | passed, 7 min; also on 32 |
| `make demo` on 2 cores | passed | failed, on shared cores | | passed; also on 32 |
| `mirabel demo` from a wheel, with and without etcd | passed | failed with etcd, on shared cores | | passed |
| `mirabel run stadium_exit --boxes 200` | passed | 397 late | passed (seed 101) | **1,398 late** on 8 vCPUs; passed on 18 |
| `mirabel run overload` | passed | passed | | **13 late** on 8 vCPUs; passed on 12 |

The failing runs were on shared 8-vCPU virtual machines, which this load nearly fills. The first late
request in each `stadium_exit` failure had waited 32-45 ms in the load generator. The passing runs
were side by side on an otherwise idle 32-vCPU AMD EPYC guest, with the same code and seed, so the
tag shows the main job on a machine with spare cores, and no more. [stalls.md](stalls.md) has the
causes of lateness that were found afterwards.

| At v0.1.0 | `stadium_exit --boxes 200` | `overload` |
| --- | --- | --- |
| Requests | 14,300,470 | 6,600,630 |
| Late or lost | 0 | 53, all in the throttle's first second |
| Refused | 0.18% | 33.7% on the boxes at 461/s (the bound is 30.2%); 0.1% of their road hazards |
| Latency p50, p99, max | 81, 118, 126 ms | 98, 120, 167 ms |
| Rounds committed | 8 of 8 | 2 of 2 |
| Error on the drift before, and after 1 and 2 commits | 66.7%, 28.0%, 20.0% | |
