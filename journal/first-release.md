# The acceptance runs for v0.1.0

The tag belongs on the first commit that passes every check below. No commit has yet, so there is no
tag. Each cell is one run; an empty cell was not run.

| Check | 75d4a83, a8dc39d | f31d2a7 | 0e186f0 | 9fdb9f1 |
| --- | --- | --- | --- | --- |
| `.ci/run` on 2 cores | 2 tests failed | 2 tests failed | | passed, 7 min |
| `make demo` on 2 cores | passed | failed, on shared cores | | passed; also on 32 |
| `mirabel demo` from a wheel, with and without etcd | passed | failed with etcd, on shared cores | | passed |
| `mirabel run stadium_exit --boxes 200` | passed | 397 late | passed (seed 101) | **1,398 late** of 14.3 million |
| `mirabel run overload` | passed | passed | | **13 late** of 6.6 million, not excused |

At 9fdb9f1 the other conditions held. `stadium_exit` refused 0.26%, committed 8 of 8 rounds, and cut
the surging boxes' error from 67.0% to 22.2% in two commits. In `overload`, boxes at 461/s refused 34.0%
against a bound of 30.2%, and 0.1% of their road-hazard requests.

The failing `stadium_exit` and `overload` runs were on shared 8-vCPU virtual machines, which this load
nearly fills. The first late request in each `stadium_exit` failure had waited 32-45 ms in the load
generator, which runs at a higher priority than any server, so we suspect the host. That is not proven.
Serving changed little after 02e15c6, which answered 71 million requests at 1,000 boxes with none late.
The next attempt should use an otherwise idle machine with spare cores.
