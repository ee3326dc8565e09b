# The test suite's duration

`make test` must finish within 15 minutes on two cores, and took 13 to 14. The aim was 11, with no test weakened.

One run each on two vCPUs of a shared AMD EPYC machine, with an empty cache. The four browser tests, about 15 s
of one worker, were skipped there.

| Pass | Before | After |
| --- | --- | --- |
| Unit tests, on two workers | 198 s, 1,691 tests | 177 s, 1,745 tests |
| `untimed` cluster tests, on two workers | | 64 s, 23 tests |
| Cluster tests, one at a time | 543 s, 149 tests | 450 s, 128 tests |
| All | 12.4 minutes | 11.5 minutes |

## What each change gains

These are from two cores of a shared Xeon machine.

| Change | Gain |
| --- | --- |
| Cache bytecode, even if `PYTHONDONTWRITEBYTECODE` is set | A cluster's launcher starts in 0.95 s, not 1.37 |
| No system certificates for aiohttp to parse on import | 60 ms for each process |
| Reset PyTorch's thread count, which one test raised, after each test | Two training tests took 13 and 16 s; the second takes 1.5 s with one thread |
| Alert cases of 40 simulated minutes, except for the rule that needs six hours | 16 s to 3 s |
| Shuffle the candidate ports with NumPy | 9 s of CPU time in all |
| Fewer garbage collections, as on a coordinator | The protocol simulation takes 58 s, not 67; one run, so partly noise |
| Run the cluster tests that check no deadline side by side | 77 to 80 s, against 101 and 107 |

## What is left

A profile of the unit tests is flat: no other function has 3% of the samples. Six scenario runs take 190 s, most
of it traffic in real time. The other fault tests mostly wait for etcd's elections and for processes to start.

| Option | Why not |
| --- | --- |
| Run the consensus tests side by side too | They use 1.2 cores each, and many wait a fixed time to see that a replica does *not* vote. A starved replica would pass |
| A faster first start of three replicas, which takes 2.2 to 4.3 s | 0.9 s is imports, and up to 2.3 s is etcd's first election |
| Create the request pools in several processes | An estimated 10 s on two cores, for a new way to fail |
| A faster command line | Half of its 0.45 s is Typer's import of Pydantic |
