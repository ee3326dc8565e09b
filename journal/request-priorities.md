# Priorities and shorter deadlines

In a pilot with ResNet-18 on one core, 11 to 32% of hazard frames went unserved beside a surge, and 99% with a
timeout of 60 ms. The queue was first in, first out, so a short timeout could only cause a refusal.

The figures are 100 s of virtual time: about 3,000 Poisson hazard frames with a timeout of 60 ms, beside twice the capacity.

| Hazard frames missed (all answers/s) | Metered | With a latency target | CPU, 6.5 ms a row | CPU, 8 ms a row |
| --- | --- | --- | --- | --- |
| No priority; a batch is inserted ahead | 2,076 (303) | 2,244 (303) | 115 (151) | 181 (122) |
| Priority; a batch is inserted ahead | 106 (247) | 114 (238) | 47 (151) | 304 (122) |
| No priority; the queue is divided again | 483 (294) | 674 (290) | 16 (152) | 85 (122) |
| **Priority; the queue is divided again** | **0 (271)** | **2 (261)** | **0 (151)** | **9 (122)** |

A priority adds two rules to the overtaking: lower priorities leave slack, and a batch takes about half of the urgent timeout at most.
Inserting a batch failed, apparently because an earlier urgent request pins the ordinary rows of its batch ahead of the next one.
At first all lower routes left the same slack, and 68% of a light task's requests were refused; heavy routes now leave more, which makes that 0.4% on the metered device.

The cost is smaller batches: the metered device answers 271/s where it answered about 310. At 8 ms a row, 60 ms hold only five rows,
and Poisson arrivals miss 0.3%. Evicting admitted requests would need no slack, but would break the promise that they are answered.

**Three priorities were inverted.** A request that was on time at the end of the queue, but left too little slack there for a higher
priority, was refused and never overtook. Beside 600 requests/s of priority 3 and 30 of priority 1, a real metered server refused all 127
requests of priority 2 with a timeout of 90 ms, and answered 998 of priority 3. Such a request now overtakes if the queue's last entry keeps
the slack, and all 127 are answered. Only a light priority may: without that condition, a surge of priority 2 made priority 1 miss 2 to 3%
in virtual time. A test of the device's share alone left 2%, and one of the lower priorities' work alone left 10% when both surged.
A priority 2 with a short timeout that needs over half of the device can still lose to priority 3.

A real metered server (`benchmarks/serving/priorities.py --surge-per-s 640`, 40 s, one run) answered 1,199 of 1,199 hazard frames within 60 ms,
and 240 other requests/s with none late. Those frames are evenly spaced, and the timeout alone also served all of them, with 260 others/s.

With `SIZE=224 --device native` beside 300/s, that benchmark's ResNet-18 answered only about 29 frames/s in all, under the hazards' own rate.
The model was in float32, as we found later. It answered 352 of 1,049 hazard frames in time with a priority, and 84 without; 8 and 9 replies of
11,500 were late. [Later runs in INT8](one-worker-per-core.md#250-jpeg-frames-a-second-on-four-cores) had 13,785 of 13,795 in time.

## Pipelines

The first version let a pipelined request overtake, although its reply waits for the connection's earlier ones. The promise check found
five late answers in 60,000, such as 84 ms for a timeout of 42 ms; no unit test had pipelined a short timeout. Forbidding only the new
request to overtake is not enough: another connection's request can delay an entry that a pipelined one waits for. So every earlier entry
inherits a pipelined entry's due time. That is stricter than tracking connections, and needs one flag. The same seed then passed.
