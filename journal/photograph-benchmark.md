# The main job against the ordinary stack

## The problem

The design for the surge on photographs had been composed from separate measurements, and had never
run as a whole. Its estimates of the bad-answer rate over six minutes were 28% for us, 34.5% without
early commits, 56% for mosec in float32 and 33% for mosec in INT8. docs/photographs.md has the final
figures. Everything below was tuned on night, rain, fog, blur and glare, with seeds 1 to 3.

## The setup

- The machines have eight virtual cores. The six surging boxes get one each; the two quiet boxes, three
  coordinators and the load share two. Two machines would have put 41 MB/s through a tunnel on the
  boxes' own cores.
- Machines differ, and a core slows by about a quarter when all are busy. One idle core served 116 to
  264 frames/s in float32 and 380 to 774 in INT8. So systems are paired on one machine, and each run
  records the runtime's rate with six cores busy.
- The drift begins halfway through a round, which is the average case. The estimates had it begin with a
  round, which makes FedAvg wait 120 s for its first commit and not 60.

## Tuning the ordinary stack

It has our ONNX Runtime sessions, INT8 calibration, JPEG decoder, bfloat16 training and an interval loss
for the count. Its updates travel through shared memory, and it has no gate and no replicas.

Serving, one run of 42 s each at 250 frames/s. Each precision ran on one machine; float32's was slow.

| Precision | Batch, wait in ms, queue | Unanswered, % | Of 57,155 requests, late |
| --- | --- | --- | --- |
| float32 | 4, 1, 8 | 63 | 3,414 |
| | 4, 1, 4 | 63 | 1,464 |
| | 2, 1, 6 | 62 | 1,317 |
| | 8, 1, 4 | 58 | 1,075 |
| INT8 | 8, 30, 16 | 0.5 | 0 |
| | 4, 10, 32 | 0.9 | 388 |
| | 8, 30, 32 | 1.6 | 745 |
| | 16, 50, 32 | 3.7 | 1,824 |
| | 8, 15, 24 | 0.4 | 105 |

INT8 uses 8, 15, 16, which then left 0.01% unanswered in a whole run. In float32 a queue that is long
enough for the best batch makes mosec compute requests that have already timed out.

That search nearly gave a false result. With a queue of 4, the final series had a ratio of 2.08 to ours.
On a machine of ordinary speed, queues of 4, 8 and 12 then left 42, 36 and 38% unanswered, so all nine
float32 runs were repeated with **8, 1, 8**. It was better in eight, by 3 to 8 points, and the ratio fell
to 1.94. It answered 120 to 175 frames/s, where the runtime alone served 152 to 229.

Learning, offline with the same trainer: six boxes, and the mean error in per cent over night, rain and
fog after round 1 / round 2, on 1,200 frames.

| Steps of 16 a round | Rate 0.0001 | 0.0003 | 0.001 | 0.002 |
| --- | --- | --- | --- | --- |
| 3 | 33.3 / 33.4 | 33.1 / 32.2 | 34.2 / 32.4 | 36.3 / 35.5 |
| 8 | 32.8 / 31.8 | **32.9 / 31.2** | 39.5 / 30.5 | 43.0 / 30.6 |
| 20 | 32.1 / 30.7 | 31.9 / 28.6 | 31.8 / 27.5 | 37.3 / 29.5 |
| 60 | 29.4 / 28.3 | 27.3 / 25.9 | **25.7 / 23.9** | 25.8 / 25.2 |

Frozen, the error is 64%: the averaged statistics do nearly all of the work. In float32 the box is
overloaded, and each second of training a round costs 0.4 point of bad answers, so it trains with half
of the core for the last 4 s: 5 to 9 steps. In INT8 it trains in the idle time of the last 50 s: 90 to
130 steps on a fast machine. Training late gives it the most labels of the drift.

Training for 115 s and not 50 gave 34.5% bad answers against 34.6 on night (the latter at a rate of
0.0006), and 33.6 against 33.0 on rain.

The central reference on night's 7,028 labelled frames: one epoch at 0.001 errs on 23.5%; three at
0.0003, 0.001 and **0.002** on 21.6, 20.4 and 19.7%.

## What each fix gained

Night, seed 1, one run a row unless there is a range. mosec had 60.8 and 70.2% in float32 on two
machines, and 34.6% in INT8.

| State | Bad answers, % | First useful model, s | Late requests of 559,000 |
| --- | --- | --- | --- |
| INT8 and scales | 73.6 | never | 0 |
| Frames kept for 30 s and not 8, so that labels match; the new detector; early commits | 31.1-31.2 | 22.2-22.5 | 17-62 |
| Repeated frames count once in the detector; shorter margins in the first early round; the agent no longer hashes the base file in the surge | 29.3 | 18.9 | 18 |

- The first early round had 8 s of dead time: a box uploaded 4.5 s before its end, and heard of the
  commit 3 s after it. A box with an alarm now uses a quarter of the margins, in a round of 6 s and
  not 7.8. The 3.4 s gained are 0.4 point. What remains is the labels' 10 s, a tick of 2.5 s and that round.
- That leaves 1.4 points to the false alarms, each of which discarded examples and restarted the trainer.
  A wrong guess was that scales learn less than all weights: without the alarms the error at four
  minutes is 25.5%, against FedAvg's 25.6.
- Many late requests came in the 0.25 s in which the agent read and hashed 45 MB for the first delta.
  The boxes log the rest as slowdowns, which is probably the shared core.
- At twice the capacity, 85% of labels were unknown, since frames were evicted just before their labels
  came; a faster core would have matched none. One id in 24 is now kept three times as long. Thinning
  old generations by age was considered, and needs more code for the same sample.
- After a publish or a rollback every box raised an alarm, because the first offer has no error rates
  from the gate. The worked example showed it.

## What is left

The first 19 s cost 1 to 2 points, and 10 s of them are the labels' delay. The rest is the error of the
adapted model, 6 points above central training. About 4 of those are the capacity of scales
([scales.md](scales.md)), and training all weights would cost megabytes a round.

## The first series, before low-rank kernels

Each run had a shared AMD EPYC virtual machine with eight cores: one for each surging box, and two for
the quiet boxes, three coordinators and the load. With six cores busy, the runtime alone served 148 to 248
frames/s in float32, and 542 to 888 in INT8. Each drift ran with seeds 11 to 13. The systems of one seed
and drift ran in turn on one machine, except for our JPEG and overload runs.

Bad answers over the first six minutes, in per cent of all eight boxes' answers. A range covers three runs.

| System | snow | infrared | interference |
| --- | --- | --- | --- |
| **Mirabel** | **30.9-32.1** | **35.4-35.9** | **27.5-27.9** |
| Ordinary stack, float32; the better of a queue of 4 and of 8 | 56.4-59.9 | 62.4-70.3 | 56.9-58.8 |
| Its ratio to ours, in the worst pair | 1.82 | 1.76 | 2.04 |
| Ordinary stack, INT8 | 31.5-33.1 | 38.2-38.8 | 31.6-32.3 |
| Our lead in points, in the worst pair | 0.5 | 2.6 | 3.7 |
| Mirabel without early commits, one run | 33.2 | 40.2 | 32.5 |
| Release 0.2.0, one run | 64.0 | 83.7 | 81.3 |
| With 320x180 JPEG, one run: Mirabel; ordinary stack in INT8 | 32.2; 32.8 | 35.5; 37.0 | 28.5; 32.5 |

Most of the gain over float32 is INT8, which serves the whole surge. Against INT8 the gain is time: our
first model for the drift is served after 19 to 21 s, and FedAvg's after 61. By four minutes FedAvg is
up to 1.7 points ahead on the drifted boxes, but its single model raises the quiet boxes' error to 18 to 21%.
Ours stays at 13 to 15%.

Wrong answers of the drifted boxes four minutes in, as the mean of the tasks. Undrifted, it is 14.5 to 14.7%.

| Model | snow | infrared | interference |
| --- | --- | --- | --- |
| Version 1 | 46.7-51.2 | 70.6-71.9 | 68.0-71.6 |
| **Mirabel** | 28.7-30.1 | 32.2-33.0 | 24.5-24.8 |
| Central training of all weights on the same labels | 22.6-23.0 | 25.7-26.6 | 18.8-19.9 |
| Mirabel at 1,400 frames/s, over twice its capacity; one run | 35.7 | 37.5 | 30.6 |

| Goal | Result | |
| --- | --- | --- |
| Half the bad answers of the float32 stack | A ratio of 1.94 on average and 1.76 at worst; 2 or more in three pairs of nine | missed |
| Ahead of the INT8 stack | In all nine pairs, by 0.5 to 4.9 points | met |
| Under 2% refused, with tensors and with JPEG | At most 0.11% | met |
| None late or lost, swaps included | None in eight runs of twelve; 5 to 72 of about 560,000 requests in the others | missed |
| At twice the capacity, half of the drift's error is recovered in four minutes | 34, 60 and 70%. 45 to 59% were refused, and up to 950 of 2.3 million were late or lost | met for two drifts of three |
| Within 4 points of central training | 6.1 on average, and 7.1 at worst | missed |
| The count within 3 points of its undrifted 15.6% | 28 to 38%; central training reaches 22 to 32% | missed |
| At most 150 kB a box every two minutes | 66 to 70 kB, from the first commit on; release 0.2.0 moved 2,300 to 4,000 | met |

[Performance](../docs/performance.md#frames-in-a-surge) has one box's peak rate. With night, which was tuned on,
and one run each:

| Case | Result |
| --- | --- |
| The boxes boot into the drift | 27.3% wrong at four minutes, against 27.0% if they meet it later |
| The drift ends, and traffic returns to 20 frames/s | Every box is on the stable model within 4 s. The next two minutes are 15.3% wrong, against 14.5% for version 1 |
| It returns | Every box is on its variant within 5 s |

## The second series

It ran at 2417c4e on new seeds, and docs/photographs.md has its figures. The nine ratios to the float32
stack were 1.96, 1.94 and 1.96 (snow), 1.97, 1.91 and 1.79 (infrared), and 2.23, 2.15 and 2.14
(interference). Their mean is 2.00, and only three reach the goal of 2. The float32 stack ran only with
its queue of 8, where the first series took the better of two queues, which was 4 in one case of nine.
The central reference, the run without early commits and release 0.2.0 were not repeated.

Three machines also ran cce624e, which lacks the [low-rank kernels](scales.md#low-rank-changes-to-the-first-kernels)
and the later changes to serving and variants. One run each, seed 21:

| | snow | infrared | interference |
| --- | --- | --- | --- |
| Bad answers, before and after | 33.5, 30.5 | 34.1, 33.8 | 27.4, 26.9 |
| Error at four minutes | 30.2, 27.7 | 31.0, 30.6 | 24.0, 22.9 |
| kB every two minutes | 73, 89 | 65, 89 | 65, 88 |

The older snow run committed first at 29 s and not 20, so its 3 points overstate the gain. About half a
point is real, against the one point measured offline.

Missed on real boxes: the 2 points after a drift ends (2.6), and the 10 s for a return, on three boxes of six. Also missed: the limit of 3 points in a
round for a drifted box's other cameras (4.0 in the simulator). The simulated ordinary day has no hard task on photographs.

## Results with an unaugmented version 1

Each run had a shared AMD EPYC virtual machine with eight cores: one for each surging box, and two for
the quiet boxes, three coordinators and the load. With six cores busy, the runtime alone served 134 to 243
frames/s in float32, and 445 to 832 in INT8. Each drift ran with seeds 21 to 23, and the three systems of one seed
and drift ran in turn on one machine.

Bad answers over the first six minutes, in per cent of all eight boxes' answers. A range covers three runs.

| System | snow | infrared | interference |
| --- | --- | --- | --- |
| **Mirabel** | **30.2-31.6** | **33.6-34.5** | **26.8-27.5** |
| Ordinary stack, float32 | 58.7-61.9 | 60.1-66.5 | 57.6-60.0 |
| Its ratio to ours, in the worst pair | 1.94 | 1.79 | 2.14 |
| Ordinary stack, INT8 | 31.6-33.8 | 37.4-38.7 | 31.5-33.1 |
| Our lead in points, in the worst pair | 1.4 | 3.8 | 4.7 |

The mean ratio is 2.0. Most of that gain is INT8, which serves the whole surge. Against INT8 the gain is time: our
first model for the drift is served after 18 to 22 s, and FedAvg's after 61. By four minutes the drifted boxes' errors are
within 1.2 points, but FedAvg's single model raises the quiet boxes' error to 18 to 22%. Ours stays at 14 to 15%.

Mirabel refused at most 0.2% of the frames, and a box moved at most 90 kB every two minutes. No request was late or lost in seven
runs; in the others 9 and 74 of 560,000 were.

Wrong answers of the drifted boxes, as the mean of the tasks. Undrifted, it is about 15%.

| | snow | infrared | interference |
| --- | --- | --- | --- |
| The first 20 s | 46.8-48.9 | 69.4-70.5 | 68.8-70.3 |
| Four minutes in | 27.5-29.9 | 29.9-32.0 | 22.9-24.3 |
| The count alone | 29.9-32.6 | 34.6-37.8 | 24.7-27.9 |
| Four minutes in at 1,400 frames/s, about twice the capacity; one run | 38.6 | 38.0 | 34.1 |

In that overload 44 to 54% were refused, and 16 to 155 of 2.3 million were late or lost.
[Performance](../docs/performance.md#frames-in-a-surge) has one box's peak rate. These cases ran once each:

| Case | Result |
| --- | --- |
| 320x180 JPEG, with interference | 28.5% bad answers, against 26.8% with tensors. 0.01% refused, and none late |
| The boxes boot into snow | 26.6% wrong at four minutes, against 27.5% if they meet it later. 80 requests were late or lost |
| Infrared ends, and traffic returns to 20 frames/s | Every box is on the stable model within 4 s. The next two minutes are 16.6% wrong, against 14.0% before the drift |
| It returns | Three boxes are on their variant within 4 s, and the others after 11, 19 and 27 s |

### Release 0.4.0 beside 0.3.0

The figures above are those of 0.3.0. Each release ran [the benchmark](../docs/photographs.md#running-it) once, on eight EPYC vCPUs of a busy machine.
Both were offered 563,650 frames. One pair cannot separate the releases from the machine's speed.

| Release | Bad answers | Refused | Late | Lost | First model for the drift | The runtime alone, frames/s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 33.4% | 490 | 2 | 0 | 20.6 s | 370 |
| 0.3.0 | 32.3% | 601 | 0 | 0 | 19.9 s | 390 |

## Drifts without a surge

```sh
python benchmarks/policies/on_photographs.py photographs.npz v1.safetensors --output-dir results/variants
```

This simulates, with the unaugmented model, six [scenarios](../docs/scenarios.md) at 20 frames/s, with 8 to 14 boxes, seeds 401 to 405 and the drift `night`, which was tuned on.
It takes about 7 core-hours. A loss is a group's error over that of version 1, in points, and in brackets in the worst round of any seed.

| Case | Result |
| --- | --- |
| Undrifted boxes lose, also beside a mislabelling box | At most 0.14 (1.1) |
| One camera of three drifts, and the other two lose | 0.6 (4.0) |
| In the round after a drift ends, its boxes lose | At most 1.0 |
| It returns, and nine boxes in ten are on their variant within | 4 s |
| Booting into a drift, against meeting it later | 0.8 better after four minutes |
| A day with moving class mixes and 10% wrong labels loses | 0.16 (1.0); no box leaves the stable model |

## The arguments of other cases

These go with `python -m benchmarks.photographs.run`.

| Case | Arguments of `run` |
| --- | --- |
| The ordinary stack | `mosec-fp32` or `mosec-int8` in place of `mirabel` |
| No early commits | `--init-option=--policy=dpp,early_commits.enabled=false` |
| Release 0.2.0 | `--checkout DIRECTORY`, a checkout of that release |
| No labels | `--label-fraction 0` |
| JPEG | `--jpeg` |
| Overload | `--rate 1400 --duration 330` |
| Booting into night; night ends and returns | `--scenario benchmarks/photographs/boot_into_night.toml`, or `returning_night.toml` |

The benchmark deploys with `init`, `coordinator` and `box`, and sends with `load`. For a report with the
promise checks, use the bundled scenario:

```sh
PYTHONPATH=examples/resnet18 mirabel run photographs --device native --dataset photographs.npz \
    --model resnet18:create_backbone --weights v1.safetensors --output-dir results/night
```
