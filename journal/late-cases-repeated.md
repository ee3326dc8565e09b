# The recorded cases of late requests, repeated

Each ran once, shortly before 0.4.0, on its own cores of a busy 32-vCPU machine.

| Case | Result |
| --- | --- |
| Chaos seeds 125, 164, 7143 and 7173, the last two with `--damage` | Passed |
| Chaos seeds 500 to 506, native | 506 failed with 22 late requests, all in a stall of a core |
| Black-box seeds 1 and 8107, stage `torch`, two cores | Passed; 0 and 4 late, in a stall of the client |
| Native ResNet-18 at 3,000/s with swaps | 9 late with tensors, and 7 with JPEG |
| `cpu_shortage.py --seconds 21` | 11 late in four of 20 cases. Rows of 20 ms beside busy processes got no answer |
| `pauses.py` | Stops of the servers for 30, 45, 60 and 75 ms made 0, 4, 90 and 175 late or lost. With no stop, 14 were |
| Rolling upgrade from 0.3.0 | No request was reset; 133 of 12,945 could not connect |
| 150 boxes on two cores | [Worse than with 0.3.0](bug-dense-host-collapses-sooner.md) |

[Photographs](photograph-benchmark.md#release-040-beside-030) and [1,000 boxes](../docs/performance.md#1000-boxes) have their own results.
This series omitted 6,000 boxes, the seeds with 250 boxes, deep pipelines, and the other seeds and the overload on photographs.
