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

## Second table: 6,000 real boxes, 66d25619

The size, the scenario and the links are the same, and the ordinary round is `--round 7`. [The early rounds](early-commits.md#shorter-rounds-and-less-waiting-around-them) had been changed for those four gaps.
It is one run, **on other machines, which were slower:** the hypervisor withheld 11% during the repair, against 6%. Other changes to learning came between the two commits as well.

| | Half | 90% | Last | Limit | 90% over the limit |
| --- | --- | --- | --- | --- | --- |
| Start-up, until a box serves | 12.5 s | 16.6 s | 24.6 s | 12.2 s | 1.4 |
| **From the onset until a repaired model is served** | 20.1 s | **23.9 s** | **61.4 s** | 5 + 4.5 + 0.77 = **10.2 s** | **2.3** |
| An ordinary round, from the median box's last step until the version is served | 13.7 s | 16.5 s | 22.0 s | 1.2 s | 13.5 |
| The same round, from its start | 123.0 s | 125.8 s | 131.3 s | | |

Of 305.5 million requests, the median took **78 ms** and the slowest 1% over **122 ms**. **7.2% were refused, 246,808 were late** and 1,770 found no connection.
The drifted task's answers were 79% wrong, then 54% from 20 s, 39% from 38 s, 30% from 67 s, 23% from 114 s and 19% from 186 s.

| Phase of the repair | Boxes | Half, s | 90% | Last | Why the last tenth were last | An ordinary round: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- |
| Start-up, from the launch | 6,000 | 12.5 | 16.6 | 24.6 | 323 withheld time; 136 waiting; 134 a fault (a failed install) | |
| Alarm | 1,630 | 7.7 | 11.7 | 41.6 | 86 withheld time; 75 waiting for labels | |
| Invitation | 1,800 | 7.6 | 7.7 | 15.1 | 124 withheld time | 0.2, 1.1, 23.7 |
| Training | 395 | 13.8 | 14.2 | 16.4 | 18 in a run queue; 16 withheld time | 109.3, 112.8, 117.3 |
| Upload | 395 | 15.5 | 15.9 | 17.9 | Mostly the same causes | 109.8, 113.2, 117.6 |
| The round's end | | 15.4 | | | | 118.2 |
| Close, gate and swap | | 18.1 | | | Waiting for others: uploads arrived until 17.9 s | 119.3 |
| Notice of the commit | 1,800 | 18.3 | 18.6 | 22.6 | 169 in a run queue | 119.5, 119.8, 126.1 |
| Download and rebuild | 1,800 | 19.8 | 23.4 | 59.3 | 169 in a run queue | 122.3, 124.7, 131.2 |
| Install | 1,800 | 20.1 | 23.9 | 61.4 | The same causes | 123.0, 125.8, 131.3 |

| Up to the repair's 90% | Computing | Sending (the network stack) | Waiting for disk | Withheld | Idle |
| --- | --- | --- | --- | --- | --- |
| The boxes' machines | 60.1%: servers 35.8, generators 13.2, agents 7.9, trainers 4.9 | 4.2% | 0.5% | 11.4% | 23.5% |
| The replicas' and the operator's | 10.8% | 1.2% | 0.0% | 5.6% | 83.9% |

A drifted box waited 32% of the time for labels and its alarm, 22% for the round's end, 11% for the close and 10% for a core to install with. An invited one's device served 83% and trained 12%.

**The repair came about 4 s sooner, but this run's riders gained almost nothing.** Fewer answers were wrong, and more requests were refused:

| The drifted task, from the onset | First table | Second |
| --- | --- | --- |
| Wrong, of the answers in 240 s | 36.2% | 32.0% |
| Refused in 240 s | 2.2% | **7.5%** |
| Wrong or unanswered in 240 s | 37.7% | 37.2% |
| The same in 60 s | 58.8% | **60.0%** |
| The same two, on the machines that were at least a fifth idle | 37.2% and 58.5%, on 29 | 35.0% and 57.4%, on 21 |

Refusals were also 5.6% against 2.0% from 270 s on, when both builds have whole rounds. So the machines explain most of them, but these two runs cannot show that the added installs cost none.

**What got worse.**

- **The first model is weaker,** 54% wrong against 45%. Smaller runs showed under 2 points on idle cores, and 7 or 8 on full ones. [Three causes](first-steps-of-a-drift.md#why-the-first-model-was-weak) were found later.
- **The second round counted 1,018 updates, where a cohort has 300,** and 100 trainers were late for it. Probably it ends before the new variant's boxes have reported and heard their threshold. It committed after 3.4 s.
- **An early upload takes 1.6 s, against 0.7 s,** now that a cohort sends within about a second. So the first close still took 2.8 s, and six uploads of the early rounds were accepted but late.

## Third table: 6,000 real boxes

**The question**, which one machine cannot answer: with the cheaper agent, the batched copies and the cohort's fixes, do 90% of the drifted boxes serve a repaired model within twice the limit, on the 24 machines that should just hold the fleet?

**No.** Twenty-four machines with 8 vCPUs ran 250 boxes each, with the same links, for 280 s. cd9b1e5d ran first, and then 0.5.0 on the same machines, once each. The hypervisor withheld **14 and 15%** of the boxes' time during the repair, and 15 and 23% of the replicas'.

| | Half | 90% | Last | Limit | 90% over the limit | 0.5.0: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- |
| Start-up, until a box serves | 10.2 s | 15.6 s | 35.7 s | 12.2 s | 1.3 | 13.9, 19.3, 28.5 |
| **From the onset until a repaired model is served** | 20.2 s | **23.4 s** | **53.4 s** | 5 + 3.1 + 0.77 = **8.8 s** | **2.6**; the last 6.1 | 22.5, 40.4, 70.3; 4.5 times its limit |

| Phase of the repair | Boxes | Half, s | 90% | Last | Why the last tenth were last | 0.5.0: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- |
| Alarm | 1,686 | 7.6 | 12.5 | 25.8 | 88 withheld time; 67 waiting | 8.3, 19.2, 52.4 |
| Invitation | 1,800 | 6.8 | 7.0 | 11.5 | 74 withheld time; 57 waiting | 8.1, 8.3, 18.3 |
| Training | 355 | 13.1 | 14.0 | 17.6 | 20 in a run queue | 14.3, 15.2, 22.2 |
| Upload | 355 | 14.1 | 14.9 | 18.1 | The same boxes | 16.7, 17.4, 19.8 |
| The round's end | | 14.6 | | | | 15.8 |
| Close, gate and swap | | 18.5 | | | Waiting for others: uploads arrived until 18.1 s | 19.9 |
| Notice of the commit | 1,800 | 18.7 | 19.4 | 25.0 | 170 in a run queue | 20.1, 21.1, 30.8 |
| Download and rebuild | 1,800 | 19.7 | 22.5 | 48.6 | 178 in a run queue | 22.2, 33.4, 70.1 |
| Install | 1,800 | 20.2 | 23.4 | 53.4 | The same boxes | 22.5, 40.4, 70.3 |

| Up to the repair's 90% | Computing | Sending (the network stack) | Waiting for disk | Withheld | Idle |
| --- | --- | --- | --- | --- | --- |
| The boxes' machines | 61.2%: servers 39.7, generators 14.5, agents 7.9, trainers 5.0 | 4.7% | 0.5% | 14.3% | 19.1% |
| The replicas' | 12.2% | 1.5% | 0.0% | 14.8% | 72.8% |

| Of 142.5 million requests | cd9b1e5d | 0.5.0 |
| --- | --- | --- |
| Median; slowest 1% | 77; 119 ms | 77; 121 ms |
| Refused | 11.1% | 13.4% |
| Late; lost or unreachable | **355,566; 12,522** | 509,875; 25,876 |
| The drifted task, wrong or unanswered in 60 s; in 240 s | 52.6%; 36.1% | 56.2%; 37.7% |
| Its error by version, from 65.5% | 41.5, 30.6, 26.7, 21.3, 18.6 | 39.6, 30.3, 25.5, 20.7, 18.7 |
| Updates in each round | 352, 345, 269, 280, 321 | 365, **773**, 280, 305, 328 |
| Commit after the round's end, s | 3.7, 2.9, 1.9, 2.6, 1.5 | 3.7, 4.2, 3.6, 1.4, 1.3 |

The models are no better than 0.5.0's here; they arrive sooner. The run was too short for an ordinary round, and the parts were not merged, so P2 to P5 were not checked.
The drift's data may differ from the first two tables', whose version 1 erred 79%, so their 60% is not a like comparison.

**A mistake gave a harder workload.** The first attempt left each machine's drift unnamed, which makes 24 different drifts. Its second to fourth rounds counted 1,364 to 1,504 updates, probably since each of up to eight variants has a cohort,
and **committed after 7.7, 14.9 and 11.0 s**. The repair's 90% came at 24.3 s, the error fell only from 67.5 to 32.1%, and 457,806 requests were late and 23,396 lost. Those closes were not profiled.

## What stands in the way

In the third table, 90% of the uploads had arrived 0.3 s after the round's end, and **the close waited 3.2 s more for the rest**, from starved machines. The median box then needed 1.7 s to serve the version, and the 90% another 3.2 s, in run queues.
With no such tails the repair would take about 17 s, or just under twice the limit. Both need idle cores, which [the server's cost](answer-cost.md#what-stands-in-the-way) denies this many boxes; a bus has them.

In the second table, the aim of twice the limit was missed by 3.5 s at the 90%, and just met by the median box.

| Gap of the repair | Measurement | What it would take |
| --- | --- | --- |
| A core to install with: 5.3 s at the 90% | On the 15 machines that were at least a quarter idle, the 90% came at 19.5 to 20.8 s. On the nine that were under a tenth idle, at 21.3 to 29.1 s. An agent takes 30 to 50 ms, in a [flat profile](early-commits.md#boxes-with-a-drift-install-first) | A bus has its own cores. On a shared machine, fewer boxes or a cheaper server |
| From the last step to the commit: 4.3 s, against 0.8 | 1.7 s is the upload, while the replicas' machines are 84% idle and the links lose 1%. The close then waits for the slowest machines' uploads | Closing at a quorum of the cohort, which would make updates late that began in time. Why a burst's uploads are slow was not profiled |
| The alarm: 2.6 s after the first label | A box needs about 17 labels, or 1.4 s, and reads them every 2.5 s | A faster tick would gain about 1 s, for CPU time on every surging box; [a wake-up by the server](label-costs.md#the-alarm-no-longer-waits-for-a-tick) has since gained that. A first round of 3.6 s [did worse](early-commits.md#shorter-rounds-and-less-waiting-around-them) than one of 12 |

**The larger cost is the minutes after the first repair.** The error needs three minutes to fall under 20%, and the surging device has only 12% of its time for training, about 1.6 steps a second.
That is the box's budget, and no coordination changes it.

An ordinary round's gap was left alone. Its 8.9 s from the median last step to the round's end are pacing, the stable model's early gate and the margin in which an upload survives a replica's crash. They cost 7% of the round's training time.
