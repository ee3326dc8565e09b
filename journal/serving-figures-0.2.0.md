# The serving figures of release 0.2.0

They are from shared AMD EPYC virtual machines. [short-memory.md](short-memory.md) has what changed afterwards.

## A box that is short of CPU time

`taskset -c 0-1 python benchmarks/serving/cpu_shortage.py --seconds 31` runs one unprivileged server. Each cell is the worst
of three runs: late requests after the first second, and on-time answers per second. None was lost, and every
box answered all requests again 10 s after the shortage. Release 0.1.0, in brackets, ran once.

| Device, requests/s | Stopped 50 of 100 ms | 75 of 100 ms | 100 ms a second | Beside 16 busy processes |
| --- | --- | --- | --- | --- |
| Metered, 20 | 0, 19 (0, 19) | 0, 19 (108, 16) | 0, 19 (0, 19) | 0, 20 (0, 19) |
| Metered, 250 | **8**, 193 (368, 139) | 0, 177 (890, 44) | 0, 236 (60, 236) | **21**, 208 (18, 101) |
| Native, 20 | 0, 19 (0, 20) | 0, 20 (0, 20) | 0, 19 (0, 21) | 0, 20 (0, 19) |
| Native, 250 | 0, 246 (0, 246) | 0, 237 (0, 249) | 0, 247 (0, 251) | 0, 248 in two runs of 20 s (0, 243) |
| Native at 20 ms a row, 20 | 0, 16 (0, 9) | 0, **7** (7, 5) | 0, 19 (30, 19) | 0, **0** (0, 0) |

A run at 250/s has 7,500 requests. Only one 20 ms row fits between two stops of 75 ms, which bounds that case near 10/s.
Beside 16 processes such a row takes 340 ms, so every request is refused.

## 1,000 boxes on one machine

These runs use the reference perceptron on the metered device. They run as root, which permits [real-time priority](../docs/scheduling.md#the-host). `run` sets
`serving.target_latency_ms` to 90. CPU time is that of all four processes of 20 sampled boxes.

```sh
python benchmarks/serving/dense_host.py --scenario upload_flood --interval-s 130 --pause-trainers
python benchmarks/serving/dense_host.py --scenario rate_steps --interval-s 20
taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 90
```

| Scenario | Requests | Late, by run | Lost | Refused in the surge | µs per request |
| --- | --- | --- | --- | --- | --- |
| The first 260 s of `upload_flood`, 1,000 boxes on 32 vCPUs | 21.9 million | 57; 42,150; **367,500** | 0; 0; **1,366** | 0.2%; 2-76%; 5-61% | 217-275 |
| `stadium_exit`, 200 boxes on 8 vCPUs | 14.3 million | 0; 0; **20** | 0 | 0.15-0.19% | 203-264 |
| `upload_flood`, 200 boxes on 8 vCPUs, one run | 9.1 million | 0 | 0 | 0.18% | 265-274 |

**1,000 boxes need nearly all of 32 fast vCPUs.** At 93,000 requests/s the boxes use about 23 cores, and the generator
and the coordinators need theirs too. In the first run above, the box replied in time to all 57, which the generator had sent late. In the
second, the hypervisor withheld 580 s of vCPU time. In the third it withheld 31 s, and the machine was saturated throughout;
335,000 of its late requests, and the lost ones, came in the last 26 s, with the uploads and a leader's crash. Refusing saves so
little CPU time that a saturated host recovers slowly. `stadium_exit` has not been run with 1,000 boxes on this release.
P5 held, with trainers paused at random times, in every run that was not saturated, and was untested in the other two.

**Beyond the host's capacity.** `rate_steps` on 32 vCPUs, three runs, and one of release 0.1.0. None was lost. These runs
had an earlier threshold for spacing batches, 0.3 ms of timer lateness in place of 0.7 ms.

| Offered/s | On time/s | Late | 0.1.0: on time/s | Late |
| --- | --- | --- | --- | --- |
| 93,000 | 92,300 | 0 | 92,300 | 0 |
| 105,000 | 90,700-104,600 | 0-0.18% | 94,700 | 1.6% |
| 117,000 | 75,000-116,600 | 0-0.31% | 82,600 | 4.8% |
| 129,000 | 63,300-89,700 | 0.15-0.17% | 75,800 | 4.7% |
| 153,000 | 56,000-69,400 | 0.08-0.09% | 53,000 | 4.8% |

At 93,000/s a request cost 217-244 µs, and 237 µs in release 0.1.0. On two vCPUs, in three or four runs of 40 s:

| Boxes | Offered/s | On time/s, mean of a run | Late | 0.1.0: on time/s | Late |
| --- | --- | --- | --- | --- | --- |
| 60 | 5,550 | 5,410-5,510 | 0 | 5,500 | 0.08% |
| 70 | 6,470 | 6,010-6,410 | 0-0.08% | 6,300 | 0.24-0.40% |
| 90 | 8,340 | **2,160-3,930** | **0.34-0.52%** | 4,510-5,220 | 4.2-5.2% |

## One box

### ResNet-18 with three tasks

    pip install mosec==0.9.8
    python -m benchmarks.serving.resnet --work-dir DIR --size 96 --baseline CHECKOUT --seconds 4 --long-seconds 12

Frames per second on one core of a 32-vCPU AMD EPYC guest, with evenly spaced arrivals. The peak is the
highest rate at which 99% of frames get all three answers within 150 ms. Mirabel is a whole box: its
agent and its trainer share the core, and every fifth frame gets labels. Each row ran on its own core at
the same time, three times; each list is sorted. The runtime's own speed varied by up to 1.8x between cores and runs.

| Server | 96 px | Of the runtime called directly | 224 px | Of the runtime called directly |
| --- | --- | --- | --- | --- |
| **Mirabel, `_all`** | **72, 80, 88** | 75, 96, 102% | **13.7, 15.1, 20.8** | 76, 90, 102% |
| Mirabel, INT8 | 116, 130, 131 | 78, 90, 99% | 21.8, 28.5, 29.9 | 77, 90, 96% |
| Mirabel, 1280x720 JPEG frames | 49, 63, 71 | | 13.7, 17.6, 17.9 | |
| Release 0.1.0: three requests, no trainer | 1.8, 9.1, 11.1 | | No answer | |
| mosec, PyTorch | 60, 75, 78 | | 12.7, 15.7, 17.1 | |
| mosec, frozen TorchScript | 78, 86, 93 | | 12.9, 16.6, 17.2 | |
| mosec, Mirabel's runtime | 69, 91, 98 | | 19.3, 20.6, 21.1 | |

**Mirabel's peak is about that of mosec**: 0.9-1.2 times mosec with PyTorch, run by run. The
convolutions take nearly all of the time, and on this CPU ONNX Runtime is little faster than PyTorch
with channels last. mosec has its batch size and wait tuned, no trainer, and nothing to parse.

The difference is in overload. At twice each server's peak, for 12 s:

| Server | On time, of its peak: 96 px | 224 px | Late | Late with a model swap |
| --- | --- | --- | --- | --- |
| Mirabel | 104-110% | 103-145% | 0 of 7,000 | 1 of 7,000 |
| Mirabel, INT8 | 90-111% | 94-103% | 0 of 11,000 | 3 of 11,000 |
| Mirabel, JPEG | 63-86% | 96-104% | 0 of 5,600 | 0 of 5,600 |
| mosec, with a timeout of 150 ms and its default queue | 0 | 0 | All | |

At the peak itself, a swap made none of 3,500 float32 frames late, and 10 of 5,500 in INT8. Twelve of the 14 late
frames are from the run in which the host withheld 31 s of CPU time. The swap is a rollback, so it
loads and prepares a model but downloads nothing.

### The reference perceptron

    python -m benchmarks.serving.peaks --work-dir DIR --baseline CHECKOUT --repeats 15

Closed-loop peaks of the server alone, on one core and the native device, alternating every second with release 0.1.0.

| Request | Requests/s | Of release 0.1.0 |
| --- | --- | --- |
| Binary, 1 row (three runs) | 19,600-21,200 | 88, 94, 94% |
| Binary, 16 rows | 3,500 | 96% |
| JSON, 1 row | 9,900 | 54% |
| JSON, 16 rows | 990 | 40% |

### CPU time in a fleet

Among many boxes, every wake-up finds cold caches, and a request costs far more than above.

    taskset -c 0-3 python benchmarks/serving/fleet.py --boxes 50 --seconds 10 --target-latency-ms 90

| Metered servers on 4 vCPUs, one run | At 262 requests/s, µs per request | At 20 requests/s |
| --- | --- | --- |
| With a target of 90 ms | 137 | 539 |
| Without a target | 169 | 792 |
