# Tuning the oracle and the baselines

## The problem

`dpp` is judged by its excess over `oracle`, relative to the best baseline's. A weak baseline
inflates that ratio, and so does a weak oracle, which lowers both excesses by the same amount. So
the oracle was tuned and fixed first, and then each baseline.

Each policy has one setting for all workloads, as `dpp` has. The objective is the mean bad-answer
rate, in per cent, over `stadium_exit`, `storm`, `drift_only` and `surge_only` on both data sets.
We used seeds 1 to 3 only, 60 boxes to explore and 100 to confirm, with
`benchmarks/policies/evaluate.py --rank`. Figures from different tables are not comparable.

## Oracle

It continues from the current version with AdamW in each round. Half of its sample is that round's
labels and half is all labels so far; we did not vary that split. On `stadium_exit`, 400 steps of 128
gave 16.4 and 1,000 steps 13.2 to 15.1, so we took 3,000. More may gain a little.

| learning rate | weight decay | seed 1 | seed 2 |
| --- | --- | --- | --- |
| 0.0015 | 0.03 | 13.68 | |
| 0.003 | 0.03 | 13.49 | |
| 0.0015 | 0.2 | 13.30 | |
| **0.003** | **0.2** | **12.98** | **12.62** |
| 0.005 | 0.2 | | 12.77 |
| 0.003 | 0.4 | | 12.92 |
| 0.005 | 0.4 | | 13.07 |

The step count is fixed, so a fleet of a few boxes has too few labels for it and it overfits.

## lazy-fedavg

Client rate against server rate (seed 1, batch 16, 8 epochs; `frozen` has 34.55):

| client rate | server 1 | server 1.5 | server 2 |
| --- | --- | --- | --- |
| 0.03 | 24.06 | 22.69 | 22.24 |
| 0.1 | 21.87 | 20.62 | 20.38 |
| 0.3 | 22.79 | 22.89 | 22.83 |

One change at a time from client 0.1 and server 2 (seed 2, 20.35):

| change | mean |
| --- | --- |
| batch 4, 8, 32 | 20.03, 20.19, 20.79 |
| client rate 0.06, 0.15, 0.2 | 20.59, 20.14, 21.12 |
| server rate 2.5, 3 | 22.86, 24.65 |
| 24 epochs | 20.18 |
| at most 60 steps a round | 21.86 |
| label window 60 s, 400 s | 20.53, 20.53 |
| gradient norm at most 1, 5 | 20.74, 20.63 |
| uploads of 4 bits instead of 2 | 20.35 |
| no validation gate | 21.03 |
| always lazy (`lazy_refusal_fraction_max = 1`) | 19.63 |

We expected the gate to hold FedAvg back, since it forgets. It helps: its shorter steps rescue rounds
that overshoot. Staying lazy on boxes near capacity is the largest gain, most of it on `storm`.
It is not adopted, because `lazy-fedavg` has `dpp`'s serving side by definition, and
that side may refuse at most 0.1 point more than greedy batching.

## Confirmation

100 boxes, seeds 1 to 3, with the final sampling of labels. The oracle has 12.14.

| policy | share | client rate | batch | server rate | mean |
| --- | --- | --- | --- | --- | --- |
| **lazy-fedavg** | | **0.12** | **8** | **1.7** | **19.53** |
| the same, 20 epochs | | 0.12 | 8 | 1.7 | 19.52 |
| lazy-fedavg | | 0.12 | 5 | 1.6 | 19.79 |
| lazy-fedavg | | 0.1 | 8 | 2 | 19.80 |
| lazy-fedavg | | 0.17 | 8 | 1.5 | 19.84 |
| lazy-fedavg | | 0.15 | 16 | 2 | 19.88 |
| lazy-fedavg | | 0.06 | 8 | 2 | 20.06 |
| lazy-fedavg | | 0.1 | 16 | 2 | 20.09 |
| **static** | **0.93** | **0.1** | **8** | **1.8** | **20.28** |
| static | 0.92 | 0.11 | 5 | 1.6 | 20.29 |
| static | 0.92 | 0.14 | 8 | 1.6 | 20.33 |
| static | 0.89 | 0.1 | 8 | 1.8 | 20.52 |
| **serve-first** | | **0.1** | **3** | **2** | **25.25** |
| serve-first | | 0.12 | 4 | 1.6 | 25.37 |

Earlier passes tried 18 more settings of `static`, with shares from 0.8 (24.2 on seed 1, against 21.7
for 0.93) to 0.96, and 11 of `serve-first`. For the latter, small batches matter most: a surging box
has a few units a second, and batch 4 instead of 16 gains 1.8 points.

## What is not tuned away

- The objective is a mean, so a baseline tuned for one workload alone does better there. In the
  confirmation table the best row for a single workload beats the chosen one by at most 0.6 point
  (`lazy-fedavg`) and 0.6 (`static`).
- Tuning used 60 and 100 boxes, and the comparison uses 200.
- The baselines use plain SGD and plain averaging. `dpp`'s optimiser is not tied to its scheduling,
  and a baseline could be given it with overrides.

## What the held-out seeds showed

Our conclusion about the gate, drawn from one seed, was wrong. On the held-out seeds with synthetic
data it skipped 69 of `lazy-fedavg`'s 400 rounds and 93 of `static`'s, and none of `dpp`'s. On three of
the five `stadium_exit` seeds FedAvg lost four or five of its eight rounds that way. A FedAvg that a
user assembles has no such gate, so we ran both baselines again without it, and the comparison takes
the better variant on each workload.

| synthetic workload | ratio against gated `lazy-fedavg` | without the gate |
| --- | --- | --- |
| `stadium_exit` | 2.31 | 1.83 |
| `storm` | 2.60 | 2.56 |
| `two_surges` | 2.89 | 1.73 |
| `scarce_labels` | 2.05 | 1.68 |
| `budget_385` | 2.51 | 1.91 |

This choice was made on the held-out seeds, but only in the baselines' favour. Their learning rates
were not tuned again without the gate. The budget sweep was not among the tuning workloads, and it is
where `dpp` does worst.

## Retuning for each model

The sections above describe 0.1.0. After [the measure changed](measure.md) we tuned again: 40 boxes,
on `stadium_exit` with Fashion-MNIST (seed 2) and synthetic data (seed 1), and on `storm` with
synthetic data (seed 3), without the gate. That was about 60 settings for the perceptron and 25 for
each PyTorch model. The best of each family, and its neighbours:

| model | policy | rate | server rate | other | bad answers |
| --- | --- | --- | --- | --- | --- |
| perceptron | **`lazy-fedavg`** | 0.12 | 1.5 | 20 epochs | 19.3, 21.3, 19.5 |
| | | 0.12 | 1.5 | 8 epochs | 19.9, 22.5, 19.5 |
| | | 0.12 | 1.5 | 8 epochs, with the gate | 19.9, 24.8, 19.5 |
| | | 0.18 | 1.5 | | 20.2, 22.1, 18.9 |
| | | 0.06 | 1.8 | | 19.9, 23.6, 20.3 |
| | | 0.06 | 2.4 | | 30.2, 41.6, 20.2 |
| | **`fedavg-adam`** | 0.0007 | 1.5 | batch 16 | 19.6, 21.6, 21.1 |
| | | 0.0012 | 1.5 | batch 16 | 20.2, 21.6, 21.0 |
| | | 0.0004 | 1.8 | | 20.2, 22.7, 21.0 |
| | **`static`** | 0.12 | 1.5 | | 20.3, 23.9, 20.0 |
| | | 0.12 | 1.5 | share 0.9 | 20.6, 23.2, 21.0 |
| | `serve-first` | 0.08 | 1.5 | batch 3 | 26.3, 32.9, 34.6 |
| convnet | **`fedavg-adam`** | 0.0003 | 1.5 | 3 epochs | 22.8, 20.6, - |
| | | 0.0003 | 1.5 | 1.5 epochs | 22.8, 21.2, 27.0 |
| | | 0.0003 | 1.5 | 8 epochs | 23.3, 22.0, 27.0 |
| | | 0.0003 | 1.5 | 20 epochs | 23.7, 21.3, 27.1 |
| | | 0.0001 | 1.5 | | 25.7, 23.5, 28.3 |
| | | 0.0006 | 1.2 | batch 16 | 26.1, -, 30.8 |
| | **`static`**, Adam | 0.0004 | 1.5 | | 25.9, 23.6, 23.6 |
| | `lazy-fedavg` | 0.015 | 1.8 | | 28.3, 26.7, 36.2 |
| residual net | **`fedavg-adam`** | 0.0008 | 1.5 | 3 epochs | 21.5, 17.4, 20.5 |
| | | 0.0006 | 1.6 | | 22.3, 18.2, 21.0 |
| | | 0.0012 | 1.6 | | 22.3, 18.3, 21.0 |
| | **`lazy-fedavg`** | 0.045 | 1.5 | | 22.4, 19.4, 20.8 |
| | **`static`**, Adam | 0.0006 | 1.6 | | 24.3, 19.4, 20.6 |

Batches are 8 and epochs 8 unless stated. The chosen epochs were then given to the model's other
baselines without a run of their own. To save time, the comparison leaves out `serve-first`, and runs
`static` (and `lazy-fedavg` on the residual net) only where boxes are short of compute.

After this search we found a flaw in the sampler that hurt boxes with over three epochs. The final
runs have the fix, but the epochs were not searched again. `lazy-fedavg` and `fedavg-adam` have the
serving side of `dpp`, including its lazy batching while there is something to learn.

The baselines and the oracle ran at 6f05e35 and `dpp` at 0b4d6b8 or later. The serving core changed in
between. On two checks `lazy-fedavg` moved by -0.55 (`budget_280`) and +0.14 (`stadium_exit`), with 24 boxes.

## Retuning with replay, and for the transformer

Seed 1 with synthetic data / seed 2 with Fashion-MNIST, 20 boxes, without the gate. One run differs from
its neighbour by up to a point through noise. Unless stated, replay is 0.15, the server rate 1.5, and a
PyTorch model takes batches of 8 for 3 epochs. "Statistics" is `training.average_statistics`.

| model | setting | `stadium_exit` | `storm` | `drift_only` |
| --- | --- | --- | --- | --- |
| perceptron | **SGD 0.12, 20 epochs** | 24.1 / 20.2 | 16.4 / 26.1 | 11.5 / 11.7 |
| | replay 0 | 23.4 / 21.2 | | |
| | replay 0.06 (0.03 in the last two columns) | 22.9 / 20.9 | 16.8 / 25.9 | 11.8 / 11.8 |
| | replay 0.3 | 22.8 / 20.7 | | |
| | 8 epochs | 23.0 / 21.9 | | |
| | 8 epochs, rate 0.18 | 22.7 / 22.0 | | |
| | server rate 1.9 (8 epochs in the first column) | 26.9 / 24.1 | | 11.6 / 12.0 |
| | weighted by steps, 2 epochs | | 17.2 / 31.8 | |
| | **Adam 0.0007, batch 16, 20 epochs** | 22.7 / 21.1 | 18.8 / 29.1 | 11.4 / 12.4 |
| | 8 epochs, rate 0.0012 | 22.3 / 22.5 | | |
| | **`static`** | | 18.9 / 26.7 | |
| convnet | **Adam 0.0003** (0.0004 on `storm`) | 23.5 / 25.4 | 21.2 / 38.1 | 10.1 / 14.2 |
| | replay 0.05 | 22.2 / 27.1 | | |
| | rate 0.0006 | 26.2 / 26.1 | | |
| | **Adam 0.001, batch 16, statistics** | 21.4 / 26.0 | 27.8 / 35.8 | 10.6 / 13.8 |
| | rate 0.0006 | 23.0 / 27.5 | | |
| | rate 0.003 | 29.5 / 26.5 | | |
| | server rate 1 | 22.3 / 27.6 | | |
| | **`static`**, Adam 0.0004 | | 23.3 / 37.9 | |
| residual net | **Adam 0.0016** (0.0012 on `storm`) | 19.3 / 24.1 | 17.1 / 33.8 | |
| | rate 0.0008 | 20.0 / 24.6 | | |
| | rate 0.0008, replay 0.05 | 19.3 / 24.6 | | |
| | rate 0.002, statistics | 21.2 / 25.2 | | |
| | **SGD 0.045** | 21.3 / 24.6 | 16.8 / 31.9 | |
| | `static`, Adam 0.0012 | | 19.5 / 33.1 | |
| transformer | **Adam 0.0005** (0.0004 on `storm`) | 18.8 / 27.9 | 21.1 / 34.8 | |
| | replay 0.3 | 19.2 / 28.3 | | |
| | rate 0.0003 | 18.8 / 28.0 | | |
| | rate 0.0008 | 19.5 / 27.4 | 22.5 / 34.3 | |
| | rate 0.002 | 23.8 / 31.2 | | |
| | rate 0.0008, replay 0.05 | 20.3 / 27.9 | | |
| | rate 0.0008, 8 epochs | 19.6 / 27.9 | | |
| | rate 0.0008, batch 16 | 18.7 / 29.0 | | |
| | rate 0.0008, server rate 1.1 | 18.4 / 28.3 | | |
| | rate 0.0008, server rate 2 | 28.7 / 28.9 | | |
| | rate 0.0008, statistics | 20.1 / 29.9 | | |
| | **SGD 0.025** (0.02 on `stadium_exit`) | 18.6 / 29.3 | 20.0 / 34.8 | |
| | rate 0.05 | 20.0 / 28.6 | 20.5 / 36.8 | |
| | rate 0.06, server rate 1.1 | 19.2 / 29.2 | 20.7 / 35.5 | |
| | `static`, SGD 0.05 | | 22.2 / 35.1 | |
| | `static`, Adam 0.0008 | | 22.7 / 34.7 | |

Replay lowers the undrifted boxes' error by a point, and hardly moves the total. On `budget_280`, `static`
has 34.9 / 31.5, 34.1 / 29.8 and 35.9 / 28.8 with shares of 0.9, 0.93 and 0.96, and `lazy-fedavg` 36.4 / 31.4.

The ablation, FedAvg with our optimiser, has 18.4 / 19.2 on the perceptron's `stadium_exit` with a server
rate of 1.05 and 2 or 8 epochs, and 19.5 / 20.2 with 1.4 and 2. Like `dpp`, it has one setting for all models.

One difference in serving remains. A box spends its refusal allowance while it has an alarm or serves a
variant, so a baseline's box stops earlier. Spending it for good took `lazy-fedavg` on `storm` from 16.3,
27.8 and 22.3 to 16.2, 26.8 and 21.6 (seeds 1 to 3). The baselines' excess on `storm` may therefore be
about 0.6 point too high.
