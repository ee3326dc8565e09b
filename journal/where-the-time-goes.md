# Where the time goes

The main job is to answer on time through a surge, and to repair the model that the surging boxes use. This entry times it at full size.

## Method

```sh
python benchmarks/timeline/sample.py samples.jsonl &    # on every machine, before the product
python benchmarks/timeline/collect.py --samples samples.jsonl --part PART --logs LOG... --output timeline.json.xz
python benchmarks/timeline/report.py */timeline.json.xz --round-trip-ms 60 --round 6
```

A phase's end comes from each box's log, and the shares of time from `/proc`, read once a second. A box after the 90% is put down to a *fault* if it logged
one in the phase where it lost the most time. Otherwise the cause is the largest of its run-queue time, the hypervisor's withheld time, the disk's busy time
(these are a *slower machine*) and its own CPU time (*more work*), if that covers half of its delay. The rest is *waiting*, for labels, a timer or the network.

**The limits** assume 1 GB/s for all replicas together; their busiest seconds add up to 1.3.

- **The exchange** is 5.5 round trips (upload, copy, store, swap, push, download), plus two copies of each update and a delta for each box,
  plus 0.2 s for the sum and the gate, which is the fastest close that 1,000 real boxes have had.
- **The repair** adds the scenario's label delay of 5 s, and the median update's training, done in all the device time that serving leaves.
  So it is the limit for *this* first model, and falls if boxes train less. It omits the time to apply a delta, a few ms of a bus's own core.
- **Start-up** is the longer of the measured CPU time on all cores and the downloads, plus four round trips.

## First table: 6,000 real boxes, 1624a672

Thirty EPYC machines with 8 vCPUs each ran 200 metered boxes and their load, and three more ran a replica each. Links had TLS, a 60 ms round trip and 1% loss.
In `stadium_exit`, 1,800 boxes surge and drift from second 30. The hypervisor withheld 6% of the CPU time. It is one run.

| | Half | 90% | Last | Limit | 90% over the limit |
| --- | --- | --- | --- | --- | --- |
| Start-up, until a box serves | 12.3 s | 16.3 s | 44.6 s | 12.2 s | 1.3 |
| **From the onset until a repaired model is served** | 24.9 s | **27.8 s** | 31.4 s | 5 + 3.4 + 0.75 = **9.1 s** | **3.0** |
| An ordinary round, from the median box's last step until the version is served | 11.2 s | 12.9 s | 16.0 s | 1.2 s | 10.7 |
| The same round, from its start | 118.6 s | 120.3 s | 123.3 s | | |

Of 305.5 million requests, the median took **78 ms** and the slowest 1% over **122 ms**. 2.8% were refused, **312,115 were late** and 229 lost; [the run's entry](whole-fleet.md) has the causes.
The drifted task's answers were 79% wrong, then 45% from 24 s, 33% from 57 s, 24% from 155 s and 17% from 277 s. In the first two periods, 37.7% were wrong or refused.

| Phase of the repair | Boxes | Half, s | 90% | Last | Why the last tenth were last | An ordinary round: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- |
| Start-up, from the launch | 6,000 | 12.3 | 16.3 | 44.6 | 389 waiting for the download; 119 a fault (a failed install); 78 withheld time | |
| Alarm | 1,743 | 7.4 | 10.6 | 27.9 | 113 waiting for labels; 62 withheld time | |
| Invitation | 1,800 | 7.4 | 7.6 | 7.9 | Under 0.5 s behind | 0.2, 1.4, 22.3 |
| Training | 427 | 14.2 | 16.0 | 17.5 | 22 waiting for their paced turn; 11 withheld time | 107.3, 109.7, 112.7 |
| Upload | 427 | 14.7 | 17.0 | 17.8 | The same boxes | 107.7, 110.1, 113.3 |
| The round's end | | 19.3 | | | | 114.7 |
| Close, gate and swap | | 22.3 | | | 2 s of grace for boxes that never uploaded | 116.1 |
| Notice of the commit | 1,800 | 22.4 | 22.7 | 26.0 | 156 in a run queue | 116.2, 116.5, 118.9 |
| Download and rebuild | 1,800 | 24.7 | 27.2 | 31.2 | 179 in a run queue: the machine's 200 agents all install at once | 118.0, 119.6, 123.2 |
| Install | 1,800 | 24.9 | 27.8 | 31.4 | The same boxes | 118.6, 120.3, 123.3 |

| Up to the repair's 90% | Computing | Sending (the network stack) | Waiting for disk | Withheld | Idle |
| --- | --- | --- | --- | --- | --- |
| The boxes' machines | 56.5%: servers 33.6, generators 11.0, agents 8.1, trainers 4.1 | 3.8% | 0.5% | 6.3% | 32.6% |
| The replicas' and the operator's | 9.5% | 1.1% | 0.0% | 6.8% | 84.2% |

In an ordinary round these shares differ by under 5 points. An invited box's metered device served 86% of the time and trained 10%.
**A drifted box mostly waits:** 28% of the time for labels and its alarm, 35% for the round's end, 11% for the close and 11% for a core to install with. It trains 4%, since only a cohort does.

**The gaps, by size.**

1. The median box stopped training 5.1 s before the end of a round of 12 s, and 12.8 s before that of the second. Uploads were paced over up to 15 s, for every box that had announced one before the draw.
   156 of the 428 updates of the first round were rejected: many boxes heard of it when their turn had already passed, and sent an update from before their alarm.
2. The third round lasted 96 s, with a model that was a third wrong.
3. For 3 to 4 s after each commit, the boxes' machines have no idle time. An agent takes 31 to 53 ms to install a version.
4. The first close waited 2 s for boxes that never began to upload.
