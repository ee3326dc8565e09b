# The server's request path, and 1,000 servers on 32 cores

All figures are from vCPUs of a shared AMD EPYC guest with Python 3.11, where identical runs differ
by up to 40%. Variants therefore ran at the same time on the same cores, or alternately.

## Why the loop and the connection handling are our own

- Admission needs the kernel's receive timestamp, and so `recvmsg`. asyncio's transports, uvloop's
  and `SSLSocket` do not offer it.
- A busy box must be able to leave ready sockets unread, which asyncio's loop cannot do cheaply.
- The stock servers that were measured beforehand answered 98% or more of requests late at twice
  their peak, because they read whatever is queued, however old.

httptools still parses every distinct head and all chunked bodies, and msgspec all JSON. Parsed heads
are cached by their bytes.

## CPU time in a fleet

The first version cost 190-210 µs per request on a surging box and 750-1,090 µs on a quiet one,
against 50 µs in a hot loop: 25 cores or more at 1,000 boxes. Every wake-up finds cold caches. On a
surging box the profile is 42% forward pass, 25% system calls and a flat remainder in which no
function exceeds 4%. So the levers are the numbers of batches and of wake-ups
(`benchmarks/serving/fleet.py`):

| Change | Surging, µs (wake-ups) per request | Quiet |
| --- | --- | --- |
| Read every 25 ms while lazy (the first version) | 174 (0.25) | 891 (2.1) |
| Read only when a batch starts or ends | 152 (0.15) | 902 (2.0) |
| Python heap collapsed into huge pages | 159 against 164 | 804 against 827 |
| Weights on a huge page | 169 against 164 | 826 against 827 |
| Default: read every 15 ms | 190 (0.32) | 871 (2.0) |
| `shared_host`: rare reads, and quiet boxes batch for 85 ms | 154 (0.14) | 540 (1.1) |

The first two rows ran together, as did the last two. Huge pages were dropped. Rare reads delay a
first refusal and quiet batching adds 75 ms to the median, neither of which a bus with its own CPU
should pay, so both are behind `serving.shared_host`. A box also enters that mode when its mean timer
lateness exceeds 1.5 ms. Relying on that alone was tried first and reacted only near saturation.

## The late tail

At 1,000 boxes and 93,000 requests/s the servers then needed 17-22 cores, and requests were still
late in bursts. Servers logged stalls of 20-150 ms while the machine had idle time: they were queued
behind the load generator and other busy processes. Three alternating 50 s runs each, on an
otherwise idle 32-vCPU guest:

| Priority | Late, of 4 million | Stalls logged | Generator lag, p99 |
| --- | --- | --- | --- |
| Servers at niceness -5, generator at -20 | 255,134; 81,790; 34,084 | 5,990; 1,403; 1,002 | 227; 102; 47 ms |
| `SCHED_RR` 1 and 2 | 9; 0; 985 | 10; 0; 139 | 4; 2; 4 ms |

The real-time class moves a waking thread to any core that runs no real-time thread, so the cores
share one queue. The two runs with late requests were those in which the guest's vCPUs waited 51 s
and 39 s in total for the host, against 5 s. More than half of their stalls were under 30 ms, so
`shared_host` raises the least margin from 20 to 30 ms.

Other causes of stalls, each removed:

- Major page faults on weights and library code (83-85 ms on a slow disk): both are locked.
- Garbage collection. A threshold of 50,000 made collections rare but long: one took 61 ms to free
  32,000 objects, from a reference cycle in each parsed head. The cycle is gone, young collections
  are small (at most 2 ms measured), and full ones never run.
- Log writes, and the growth of the descriptor table in a process with threads.
- After a 3.9 s pause, new requests waited up to 247 ms behind 1,700 expired connections. With the
  newest read first, the first request after a backlog of 3,500 took 32 ms.

## One box on one core

A one-row binary request costs about 50 µs: 15 in the model, 15 in the kernel and the rest in Python.
JSON adds 14-24 µs for 784 numbers. Nothing tried beat msgspec followed by `bytearray` (13.7 µs):
pysimdjson with a buffer took 14.4 µs, and an unvalidated NumPy parser 12.2 µs. A shortcut for a read
that holds exactly one request, with a few smaller changes, gained less than the noise.

Overload is bounded by the cost of a refusal. With one request per connection that is about 20 µs,
two thirds of it in the kernel, against 50 µs for an answer. At twice the peak, refusals
alone nearly fill the core. Keeping 80% of the peak would take a refusal of 8 µs, which is less than its two
system calls. Pipelined and multi-row requests do not have this limit to the same degree.

Stale requests were first refused at one fixed age. At 75 ms the backlog left no slack, and at 50 ms
a short stall cost refusals below capacity. The limit is now 70% of the deadline, and 30% while the
box is already refusing.

The comparison with mosec first showed 2.0-2.1x for one binary row. Two corrections to the benchmark
lowered that to 1.3-2.0x: a bisection had let one noisy step understate a server's rate, and the
generators' blocking in epoll had charged each server for waking them. The corrected figures stand.
