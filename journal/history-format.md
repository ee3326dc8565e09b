# The history format and the streaming check

## Problem
A full-size `stadium_exit` offers about 75 million requests. The load generator must record each one
without delaying its sends, and the check must read them all in well under a minute.

## Decision
Fixed 24-byte records of what the client observed, in blocks of 30,000. A thread transposes a block
into byte planes and compresses it with zstd level 1. Records hold the HTTP status and the times,
not an outcome, so the generator and the simulator cannot disagree about what is late.

Every checker of requests is a fold whose result does not depend on the order of the records. That
removes the merge sort across shards and machines, and makes memory independent of the request count.

## Measurements
`python benchmarks/results/history.py DIR`: 71.5 million generated records, one core of a busy
32-core machine, one run each.

| Version | Append 1,000 records, p50 / p99 | Check and write all files | Bytes per record | Memory |
| --- | --- | --- | --- | --- |
| Structured assignment, blocks of 32,768 (under cProfile) | 45 µs / 2.6 ms | 20.4 s | 6.4 | 334 MB |
| Opaque copy, blocks of 30,000 | 4 µs / 1.4 ms | 15.2 s | 6.6 | 330 MB |

- I assumed that assigning one structured array to another is a `memcpy`. NumPy copies field by
  field, and it was the top entry of the profile. A view as opaque 24-byte items gives the whole gain
  in the median append.
- The transposition was the largest cost of reading, 3.9 s. I changed the block size because a stride
  of a power of two aliases in the cache, but did not measure that alone, and the first row includes
  the profiler's overhead. Do not credit it with the 5 s.
- The p99 is the compression thread sharing the single core with a writer that never sleeps.

## Not built
- JSON lines: at roughly 100 bytes a request, 7 GB a run.
- Counters only, aggregated in the generator: P3 and the excuses of P1 need each request's times, and
  a rule could not be changed and checked again afterwards.
- A process per shard for reading: 15 s is under 2% of the run that it checks.
