# The comparison of policies for 0.3.0

The output of `benchmarks/policies/evaluate.py`: 2,200 runs on seeds 401 to 405, which nothing had used
before, and 0.2.0 on the same seeds. [The method](#method) is at the end. A missed goal is bold.

## The goals

Each case is one workload, model and dataset.

| goal | limit | met | worst | in |
| --- | --- | --- | --- | --- |
| ratio | 2.5 | 12 of 24 | **1.30** | storm (30), transformer, synthetic |
| ratio | 2 | 17 of 28 | **0.52** | dusk (20), perceptron, fashion-mnist |
| ratio | 1.7 | 2 of 2 | 1.91 | budget_420 (20), perceptron, synthetic |
| ratio | 1 | 6 of 6 | 1.00 | budget_245 (20), perceptron, fashion-mnist |
| c2 over `oracle` | 4 | 2 of 8 | **11.67** | stadium_exit (30), transformer, fashion-mnist |
| loss in the round after the end | 2 | 12 of 12 | 1.53 | boot_at_night (20), perceptron, synthetic |
| seconds to the variant, 9 in 10 | 10 | 4 of 4 | 8.68 | drift_returns (20), convnet, fashion-mnist |
| c2 over a later start | 3 | 2 of 4 | **13.77** | boot_at_night (20), perceptron, synthetic |
| c2 over `oracle` | 14 | 2 of 2 | 7.93 | drift_only (20), perceptron, synthetic |
| over the previous release | 0.5 | 74 of 76 | **0.83** | budget_280 (20), perceptron, synthetic |
| undrifted loss | 0.3 | 86 of 86 | 0.21 | ordinary_day (30), convnet, fashion-mnist |
| undrifted loss, worst round | 1.5 | 90 of 90 | 0.82 | ordinary_day (30), convnet, synthetic |
| side loss | 1 | 62 of 62 | 0.99 | two_drifts (30), transformer, synthetic |
| side loss, worst round | 3 | 58 of 62 | **4.30** | two_drifts (30), transformer, synthetic |
| over `frozen` | 0.2 | 3 of 4 | **0.21** | ordinary_day (30), convnet, fashion-mnist |
| % that leave the stable model | 2 | 4 of 4 | 2.00 | ordinary_day (30), convnet, fashion-mnist |
| over `frozen` | 0.5 | 2 of 2 | -0.46 | surge_only (8), perceptron, fashion-mnist |
| undrifted loss | 1 | 4 of 4 | 0.00 | mislabelling (8), convnet, synthetic |
| extra refusals | 1.5 | 82 of 82 | 0.94 | budget_245 (20), perceptron, fashion-mnist |
| late or lost | 0 | 94 of 94 | 0 | boot_at_night (20), convnet, fashion-mnist |
| kB per box and period | 400 | 94 of 94 | 239 | dusk (20), perceptron, synthetic |
| surging boxes' request share over weight share | 10 | 16 of 16 | 3.89 | storm (30), convnet, fashion-mnist |
| extra refusals | 0.1 | 12 of 12 | 0.03 | surge_only (8), perceptron, synthetic |

- The transformer, which `dpp` had never run on, has ratios of 1.3 to 1.9.
- `dusk` is the one workload that FedAvg wins. It had never been compared with the baselines.
- Early commits are most of the gain over 0.2.0. Without them the median case gains 0.1 point, and 11
  of 54 are more than 0.5 worse, by up to 1.5, all with the perceptron.
- Stale reports (`stale_reports.py`, 60 boxes, seed 401): with reports 10 s old the weights vary by 0.051 a
  minute and settle in 18 and 24 s, against limits of 0.1 and 30 s. No request was late.

## Limits of these figures

- We meant to use 200 boxes on `stadium_exit` and 60 elsewhere, and could afford that only for the
  perceptron's three main workloads. The convnet ran the workloads of variants without baselines.
- `dpp` ran at 2417c4e. The other policies ran at that commit, 7dd6d0c or 08e1d1f. In between, the drift
  detector changed, which times the baselines' lazy batching too.
- Version 1 is the same for every policy. 0.2.0 trained its own from the same data, and its perceptron and
  convnet differ by up to 0.6 point of error, which adds noise to that column.
- The baselines' excess on `storm` may be [0.6 point too high](baseline-tuning.md).
- Most runs had the unchanged serving core [compiled by mypyc](simulator.md).

## Agreement with 1,000 real boxes

`benchmarks/serving/surge_and_flood.toml`, seed 0, without early commits. It lasts 110 s, and its one round
ends in a flood of 2 MB uploads and a crash of the leader. The goal is a difference of at most 2 points.

| run | bad answers | before the crash | last 10 s | drifted error of versions 1, 2 | commit delay |
| --- | --- | --- | --- | --- | --- |
| simulated | 42.8 | 50.2 | 22.8 | 61.8, 26.3 | 0.3 s |
| real | **46.2** | 50.2 | 23.8 | 61.8, 27.2 | 9.8 s |
| real, which refused 9.9% | **55.0** | 53.1 | 55.5 | 61.8, 29.2 | 17.2 s |
| real | **46.9** | 50.6 | 23.8 | 61.8, 27.6 | 11.1 s |

The goal is missed. In the first and third runs, serving and the learned model agree within 1.3 points,
but the simulator does not model the time of such a commit, which is a tenth of this run. We did not
run the whole of `stadium_exit` on 1,000 real boxes.

## Excess

`dpp` commits once a period here, and the last two columns are its default. c1 and c2 are the drifted
error in the two periods after that of the onset. The goal for the ratio is 2.5 on `stadium_exit`, `storm`
and `two_drifts`, 1.7 at a budget of 420, 1 at 315 and below, and 2 elsewhere.

| scenario (boxes), model, data | `oracle` | `dpp` | excess (sd) | best baseline's | ratio | c1, c2: `dpp` | c1, c2: baseline | c1, c2: `oracle` | with early commits | their c1, c2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stadium_exit (200), perceptron, synthetic | 11.3 | 15.7 | 4.4 (1.6) | 10.4 `lazy-fedavg` | **2.37** | 24.5, 14.9 | 33.1, 25.5 | 9.8, 7.8 | 14.2 | 21.5, 15.1 |
| stadium_exit (200), perceptron, fashion-mnist | 14.8 | 17.1 | 2.2 (0.2) | 5.8 `lazy-fedavg` | 2.61 | 22.8, 15.9 | 29.5, 22.2 | 14.6, 12.4 | 15.5 | 19.9, 15.9 |
| long_drift (20), perceptron, synthetic | 9.0 | 13.5 | 4.4 (0.7) | 6.7 `lazy-fedavg` | **1.50** | 27.0, 18.9 | 32.6, 25.7 | 14.5, 9.9 | 12.8 | 24.3, 18.7 |
| long_drift (20), perceptron, fashion-mnist | 13.4 | 14.5 | 1.1 (0.5) | 3.5 `lazy-fedavg` | 3.09 | 24.0, 19.0 | 30.3, 23.1 | 19.1, 15.2 | 14.5 | 22.8, 18.9 |
| stadium_exit (30), convnet, synthetic | 12.8 | 13.5 | 0.7 (0.3) | 7.3 `fedavg-adam` | (10.0) | 16.5, 12.7 | 26.0, 25.2 | 13.8, 10.4 | 12.2 | 15.9, 13.1 |
| stadium_exit (30), convnet, fashion-mnist | 16.7 | 19.7 | 3.0 (0.7) | 12.9 `fedavg-adam` | 4.31 | 23.9, 17.6 | 58.7, 35.0 | 16.7, 12.6 | 17.4 | 22.3, 17.9 |
| stadium_exit (30), residual_net, synthetic | 13.1 | 16.2 | 3.0 (0.9) | 5.0 `fedavg-adam` | **1.65** | 22.3, 16.1 | 23.3, 18.2 | 13.7, 11.2 | 14.6 | 19.9, 16.1 |
| stadium_exit (30), residual_net, fashion-mnist | 16.6 | 21.1 | 4.4 (0.6) | 7.3 `fedavg-adam` | **1.64** | 27.2, 20.4 | 36.0, 23.3 | 16.4, 12.8 | 19.1 | 26.5, 20.7 |
| stadium_exit (30), transformer, synthetic | 11.5 | 15.9 | 4.4 (0.8) | 6.3 `fedavg-adam` | **1.43** | 22.9, 17.1 | 23.6, 19.3 | 12.6, 9.8 | 15.1 | 21.6, 17.3 |
| stadium_exit (30), transformer, fashion-mnist | 18.7 | 25.9 | 7.1 (1.5) | 9.5 `fedavg-adam` | **1.33** | 36.9, 26.8 | 43.7, 28.3 | 18.6, 15.2 | 24.2 | 35.2, 27.5 |
| storm (30), convnet, synthetic | 13.5 | 17.4 | 3.8 (2.8) | 12.5 `fedavg-adam` | 3.27 | 20.0, 13.5 | 33.9, 28.0 | 8.2, 6.2 | 16.7 | 19.9, 14.5 |
| storm (30), convnet, fashion-mnist | 16.9 | 22.1 | 5.2 (1.1) | 22.5 `fedavg-adam` | 4.33 | 25.5, 16.0 | 66.2, 51.5 | 11.2, 8.4 | 20.3 | 25.7, 16.1 |
| storm (30), residual_net, synthetic | 13.5 | 20.5 | 7.0 (3.5) | 13.0 `lazy-fedavg` | **1.85** | 28.1, 17.8 | 35.5, 26.2 | 7.1, 5.8 | 19.3 | 25.9, 19.8 |
| storm (30), residual_net, fashion-mnist | 16.8 | 24.0 | 7.1 (1.4) | 14.2 `lazy-fedavg` | **1.99** | 32.0, 18.7 | 50.4, 33.2 | 10.7, 7.9 | 22.9 | 30.7, 21.4 |
| storm (30), transformer, synthetic | 14.2 | 23.5 | 9.3 (2.5) | 12.0 `lazy-fedavg` | **1.30** | 31.8, 23.5 | 36.1, 25.8 | 7.7, 6.0 | 22.3 | 30.8, 23.5 |
| storm (30), transformer, fashion-mnist | 18.2 | 30.4 | 12.2 (3.3) | 18.8 `lazy-fedavg` | **1.54** | 47.8, 30.9 | 54.7, 42.8 | 12.0, 9.3 | 27.4 | 38.2, 29.5 |
| two_drifts (30), convnet, synthetic | 13.3 | 14.2 | 0.9 (0.6) | 8.6 `fedavg-adam` | (9.9) | 17.7, 13.5 | 32.7, 26.8 | 15.3, 11.7 | 13.3 | 17.6, 14.9 |
| two_drifts (30), convnet, fashion-mnist | 17.3 | 19.9 | 2.6 (0.5) | 17.1 `fedavg-adam` | 6.58 | 24.3, 18.1 | 63.2, 43.9 | 18.4, 13.7 | 18.0 | 23.4, 18.7 |
| two_drifts (30), residual_net, synthetic | 13.8 | 16.2 | 2.4 (0.6) | 8.6 `fedavg-adam` | 3.51 | 21.8, 15.6 | 30.6, 25.8 | 14.8, 11.8 | 15.5 | 20.7, 17.5 |
| two_drifts (30), residual_net, fashion-mnist | 17.5 | 21.9 | 4.4 (0.9) | 11.2 `fedavg-adam` | 2.55 | 29.5, 21.2 | 44.2, 31.4 | 18.2, 13.6 | 20.3 | 28.4, 21.6 |
| two_drifts (30), transformer, synthetic | 12.3 | 17.8 | 5.5 (0.9) | 8.9 `fedavg-adam` | **1.61** | 24.9, 19.4 | 29.0, 23.2 | 13.8, 10.7 | 16.3 | 23.7, 19.0 |
| two_drifts (30), transformer, fashion-mnist | 19.5 | 26.9 | 7.4 (1.7) | 14.2 `fedavg-adam` | **1.92** | 43.3, 26.9 | 51.1, 38.3 | 20.5, 16.1 | 25.0 | 36.6, 27.8 |
| storm (60), perceptron, synthetic | 13.1 | 15.8 | 2.7 (1.2) | 7.6 `lazy-fedavg` | 2.82 | 16.9, 8.8 | 26.1, 19.1 | 6.6, 5.3 | 13.8 | 15.4, 9.3 |
| storm (60), perceptron, fashion-mnist | 16.2 | 20.1 | 3.8 (1.1) | 7.5 `lazy-fedavg` | **1.96** | 20.4, 14.1 | 29.2, 20.9 | 10.6, 8.5 | 17.5 | 18.2, 14.1 |
| two_drifts (60), perceptron, synthetic | 12.2 | 17.8 | 5.6 (1.0) | 14.5 `lazy-fedavg` | 2.61 | 25.3, 18.2 | 42.9, 33.1 | 13.1, 9.3 | 16.2 | 23.7, 18.0 |
| two_drifts (60), perceptron, fashion-mnist | 15.4 | 17.9 | 2.5 (0.5) | 8.8 `lazy-fedavg` | 3.54 | 24.3, 17.4 | 37.0, 28.4 | 16.9, 14.0 | 17.0 | 22.4, 17.8 |
| uneven_labels (20), perceptron, synthetic | 14.0 | 20.2 | 6.2 (1.7) | 15.4 `lazy-fedavg` | 2.49 | 30.8, 22.9 | 45.4, 36.4 | 19.4, 12.3 | 18.6 | 28.8, 22.1 |
| uneven_labels (20), perceptron, fashion-mnist | 17.5 | 21.0 | 3.5 (2.2) | 10.9 `lazy-fedavg` | 3.12 | 35.2, 21.2 | 43.4, 35.1 | 22.0, 17.3 | 19.7 | 28.3, 22.3 |
| six_drifts (20), perceptron, synthetic | 9.1 | 10.0 | 1.0 (0.1) | 2.2 `lazy-fedavg` | (2.3) | - | - | - | 10.0 | - |
| six_drifts (20), perceptron, fashion-mnist | 10.5 | 11.5 | 0.9 (0.3) | 1.8 `lazy-fedavg` | **(2.0)** | - | - | - | 11.2 | - |
| dusk (20), perceptron, synthetic | 10.0 | 17.3 | 7.3 (0.8) | 4.9 `lazy-fedavg` | **0.68** | - | - | - | 17.0 | - |
| dusk (20), perceptron, fashion-mnist | 11.7 | 16.1 | 4.4 (0.9) | 2.3 `lazy-fedavg` | **0.52** | - | - | - | 15.8 | - |
| drift_returns (20), perceptron, synthetic | 7.7 | 8.6 | 0.9 (0.1) | 2.5 `lazy-fedavg` | (2.8) | 31.6, 25.5 | 52.4, 44.9 | 24.3, 17.6 | 8.5 | 28.1, 23.5 |
| drift_returns (20), perceptron, fashion-mnist | 9.6 | 10.1 | 0.5 (0.2) | 1.5 `lazy-fedavg` | (2.9) | 44.2, 25.5 | 45.1, 36.5 | 27.5, 20.5 | 10.2 | 35.9, 25.4 |
| mild_drift (20), perceptron, synthetic | 7.4 | 8.4 | 1.0 (0.2) | 1.5 `lazy-fedavg` | **1.48** | 24.6, 22.3 | 22.3, 20.7 | 17.6, 14.9 | 8.5 | 24.7, 22.6 |
| mild_drift (20), perceptron, fashion-mnist | 9.4 | 9.8 | 0.4 (0.1) | 0.8 `lazy-fedavg` | **(2.0)** | 22.6, 22.5 | 21.6, 20.1 | 19.1, 17.3 | 9.8 | 22.7, 22.5 |
| moving_drift (20), perceptron, synthetic | 8.4 | 9.9 | 1.5 (0.3) | 2.1 `lazy-fedavg` | **1.42** | - | - | - | 9.8 | - |
| moving_drift (20), perceptron, fashion-mnist | 10.5 | 11.4 | 0.9 (0.0) | 1.4 `lazy-fedavg` | **(1.6)** | - | - | - | 11.3 | - |
| drifts_end (20), perceptron, synthetic | 15.9 | 21.6 | 5.6 (0.6) | 13.2 `lazy-fedavg` | 2.36 | 28.1, 20.5 | 42.7, 32.5 | 17.2, 10.9 | 19.5 | 25.5, 21.2 |
| drifts_end (20), perceptron, fashion-mnist | 18.4 | 21.6 | 3.2 (1.2) | 8.3 `lazy-fedavg` | 2.59 | 28.1, 21.0 | 37.9, 29.3 | 20.1, 16.1 | 20.7 | 26.3, 22.9 |
| boot_at_night (20), perceptron, synthetic | 8.4 | 9.9 | 1.5 (0.2) | 2.8 `lazy-fedavg` | **1.88** | 45.7, 35.1 | 47.0, 38.7 | 20.8, 16.6 | 10.1 | 46.8, 37.7 |
| boot_at_night (20), perceptron, fashion-mnist | 10.3 | 10.7 | 0.5 (0.2) | 1.4 `lazy-fedavg` | (3.0) | 34.3, 26.1 | 38.6, 34.2 | 23.4, 19.6 | 10.7 | 34.6, 27.4 |
| two_tilts (20), perceptron, synthetic | 13.6 | 22.8 | 9.2 (1.2) | 14.9 `lazy-fedavg` | **1.63** | 31.6, 24.0 | 45.6, 34.0 | 17.7, 11.2 | 21.1 | 28.6, 24.7 |
| two_tilts (20), perceptron, fashion-mnist | 16.3 | 19.9 | 3.6 (0.3) | 13.0 `lazy-fedavg` | 3.57 | 26.7, 19.1 | 54.4, 34.3 | 18.0, 13.3 | 18.6 | 25.3, 19.6 |
| two_surges (20), perceptron, synthetic | 14.6 | 18.9 | 4.2 (1.2) | 8.5 `lazy-fedavg` | 2.01 | - | - | - | 15.8 | - |
| two_surges (20), perceptron, fashion-mnist | 16.6 | 19.3 | 2.6 (0.5) | 5.4 `lazy-fedavg` | 2.06 | - | - | - | 18.4 | - |
| scarce_labels (20), perceptron, synthetic | 16.1 | 21.5 | 5.4 (1.5) | 8.7 `lazy-fedavg` | **1.60** | 35.4, 24.0 | 35.4, 27.9 | 24.4, 15.6 | 20.8 | 32.3, 25.7 |
| scarce_labels (20), perceptron, fashion-mnist | 19.9 | 20.4 | 0.5 (0.5) | 3.5 `lazy-fedavg` | (7.4) | 29.3, 21.8 | 34.3, 26.1 | 25.4, 20.3 | 19.7 | 27.3, 22.3 |
| budget_420 (20), perceptron, synthetic | 12.3 | 16.5 | 4.2 (1.3) | 8.0 `lazy-fedavg` | 1.91 | 23.5, 16.2 | 30.5, 23.1 | 14.3, 9.9 | 14.7 | 20.3, 16.3 |
| budget_420 (20), perceptron, fashion-mnist | 16.3 | 17.6 | 1.3 (0.6) | 3.9 `lazy-fedavg` | 2.95 | 22.5, 16.7 | 27.9, 20.8 | 18.8, 14.9 | 15.7 | 19.7, 16.9 |
| budget_315 (20), perceptron, synthetic | 12.9 | 21.5 | 8.6 (2.0) | 15.3 `static` | 1.79 | 32.2, 22.9 | 34.8, 30.9 | 14.3, 9.9 | 20.6 | 31.0, 22.9 |
| budget_315 (20), perceptron, fashion-mnist | 17.1 | 21.6 | 4.5 (1.0) | 8.7 `lazy-fedavg` | 1.93 | 31.0, 21.0 | 34.6, 28.3 | 19.2, 15.1 | 21.1 | 30.3, 22.6 |
| budget_280 (20), perceptron, synthetic | 17.6 | 30.6 | 13.0 (3.1) | 15.7 `static` | 1.20 | 40.7, 32.0 | 35.2, 30.3 | 14.7, 10.2 | 31.3 | 42.8, 34.0 |
| budget_280 (20), perceptron, fashion-mnist | 21.3 | 29.4 | 8.1 (0.6) | 11.1 `static` | 1.38 | 41.7, 28.3 | 35.9, 28.3 | 19.1, 15.3 | 29.1 | 39.9, 30.1 |
| budget_245 (20), perceptron, synthetic | 25.1 | 39.2 | 14.1 (3.1) | 15.0 `static` | 1.06 | 48.0, 37.8 | 37.4, 33.0 | 15.3, 10.1 | 39.9 | 53.3, 40.3 |
| budget_245 (20), perceptron, fashion-mnist | 28.5 | 38.9 | 10.4 (1.4) | 10.5 `static` | 1.00 | 50.1, 40.1 | 37.3, 29.3 | 19.4, 15.7 | 40.4 | 53.5, 43.5 |
| drift_only (20), perceptron, synthetic | 7.9 | 8.8 | 0.9 (0.2) | 2.7 `lazy-fedavg` | (3.1) | 31.6, 25.5 | 52.0, 44.9 | 24.3, 17.6 | 8.7 | 28.1, 23.5 |
| drift_only (20), perceptron, fashion-mnist | 9.8 | 10.3 | 0.5 (0.2) | 1.6 `lazy-fedavg` | (3.1) | 44.2, 25.5 | 44.7, 36.2 | 27.5, 20.5 | 10.4 | 35.9, 25.4 |
| minority (40), perceptron, synthetic | 8.0 | 8.5 | 0.5 (0.2) | 1.9 `frozen` | (3.9) | 48.1, 36.0 | 72.1, 72.4 | 38.0, 31.4 | 8.4 | 44.8, 34.8 |
| minority (40), perceptron, fashion-mnist | 9.5 | 9.9 | 0.3 (0.1) | 1.4 `lazy-fedavg` | (3.9) | 47.1, 35.0 | 60.6, 58.1 | 28.2, 20.5 | 9.8 | 43.6, 32.1 |

## FedAvg with our optimiser

| scenario (boxes), model, data | excess: best baseline | FedAvg with our optimiser | `dpp` |
| --- | --- | --- | --- |
| stadium_exit (30), convnet, synthetic | 7.3 | 1.4 | 0.7 |
| stadium_exit (30), convnet, fashion-mnist | 12.9 | 3.7 | 3.0 |
| stadium_exit (30), residual_net, synthetic | 5.0 | 4.3 | 3.0 |
| stadium_exit (30), residual_net, fashion-mnist | 7.3 | 5.7 | 4.4 |
| stadium_exit (30), transformer, synthetic | 6.3 | 5.8 | 4.4 |
| stadium_exit (30), transformer, fashion-mnist | 9.5 | 9.1 | 7.1 |
| storm (60), perceptron, synthetic | 7.6 | 3.9 | 2.7 |
| storm (60), perceptron, fashion-mnist | 7.5 | 4.7 | 3.8 |
| two_drifts (60), perceptron, synthetic | 14.5 | 12.4 | 5.6 |
| two_drifts (60), perceptron, fashion-mnist | 8.8 | 6.6 | 2.5 |
| budget_420 (20), perceptron, synthetic | 8.0 | 5.1 | 4.2 |
| budget_420 (20), perceptron, fashion-mnist | 3.9 | 2.2 | 1.3 |

## Recovery

The first two columns are at equal commit times. The goal of 7 for c1 was withdrawn.

| scenario (boxes), model, data | c1 over `oracle` | c2 over `oracle` | loss in the round after the end | seconds to the variant, 9 in 10 | c2 over a later start |
| --- | --- | --- | --- | --- | --- |
| stadium_exit (200), perceptron, synthetic | 14.69 | **7.09** | - | - | - |
| stadium_exit (200), perceptron, fashion-mnist | 8.21 | 3.51 | - | - | - |
| stadium_exit (30), convnet, synthetic | 2.69 | 2.23 | - | - | - |
| stadium_exit (30), convnet, fashion-mnist | 7.27 | **5.05** | - | - | - |
| stadium_exit (30), residual_net, synthetic | 8.57 | **4.85** | - | - | - |
| stadium_exit (30), residual_net, fashion-mnist | 10.80 | **7.60** | - | - | - |
| stadium_exit (30), transformer, synthetic | 10.33 | **7.31** | - | - | - |
| stadium_exit (30), transformer, fashion-mnist | 18.36 | **11.67** | - | - | - |
| drift_returns (20), perceptron, synthetic | - | - | 0.15 | 6.55 | - |
| drift_returns (20), perceptron, fashion-mnist | - | - | 0.21 | 7.73 | - |
| drifts_end (20), perceptron, synthetic | - | - | 0.13 | - | - |
| drifts_end (20), perceptron, fashion-mnist | - | - | 0.12 | - | - |
| boot_at_night (20), perceptron, synthetic | - | - | 1.53 | - | **13.77** |
| boot_at_night (20), perceptron, fashion-mnist | - | - | -0.05 | - | -0.33 |
| drift_returns (20), convnet, synthetic | - | - | 0.63 | 6.77 | - |
| drift_returns (20), convnet, fashion-mnist | - | - | 0.13 | 8.68 | - |
| drifts_end (20), convnet, synthetic | - | - | 0.40 | - | - |
| drifts_end (20), convnet, fashion-mnist | - | - | 0.21 | - | - |
| boot_at_night (20), convnet, synthetic | - | - | 0.98 | - | **5.58** |
| boot_at_night (20), convnet, fashion-mnist | - | - | 0.24 | - | 2.98 |
| drift_only (20), perceptron, synthetic | 7.33 | 7.93 | - | - | - |
| drift_only (20), perceptron, fashion-mnist | 16.69 | 5.02 | - | - | - |

## Harm

A loss is a group's mean error over `frozen`'s. "Side" is a drifted box's other tasks, which have no goal
below a budget of 350. The previous release is 0.2.0.

| scenario (boxes), model, data | `dpp` | over `frozen` | over the previous release | undrifted loss | undrifted loss, worst round | side loss | side loss, worst round | % that leave the stable model |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stadium_exit (200), perceptron, synthetic | 14.2 | -33.52 | -1.40 | -0.12 | 0.00 | -0.00 | 0.25 | - |
| stadium_exit (200), perceptron, fashion-mnist | 15.5 | -32.55 | -2.04 | -0.08 | 0.03 | 0.27 | 0.87 | - |
| long_drift (20), perceptron, synthetic | 12.8 | -38.20 | **0.82** | -0.18 | 0.09 | 0.67 | **3.44** | - |
| long_drift (20), perceptron, fashion-mnist | 14.5 | -35.58 | 0.12 | -0.16 | 0.32 | 0.69 | 2.04 | - |
| stadium_exit (30), convnet, synthetic | 12.2 | -30.74 | -1.93 | -0.06 | 0.11 | 0.35 | 1.11 | - |
| stadium_exit (30), convnet, fashion-mnist | 17.4 | -52.07 | -2.49 | -0.08 | 0.01 | 0.25 | 0.93 | - |
| stadium_exit (30), residual_net, synthetic | 14.6 | -29.90 | -1.77 | 0.07 | 0.43 | 0.85 | **3.57** | - |
| stadium_exit (30), residual_net, fashion-mnist | 19.1 | -48.79 | -2.39 | -0.12 | 0.12 | 0.36 | 1.16 | - |
| stadium_exit (30), transformer, synthetic | 15.1 | -21.37 | - | -0.06 | 0.34 | 0.70 | 2.09 | - |
| stadium_exit (30), transformer, fashion-mnist | 24.2 | -46.17 | - | -0.11 | 0.05 | 0.46 | 1.80 | - |
| storm (30), convnet, synthetic | 16.7 | -21.40 | -2.38 | -0.08 | 0.00 | 0.83 | 3.00 | - |
| storm (30), convnet, fashion-mnist | 20.3 | -39.83 | -3.97 | -0.11 | 0.10 | 1.22 | 3.91 | - |
| storm (30), residual_net, synthetic | 19.3 | -27.12 | -2.97 | 0.04 | 0.29 | 2.68 | 9.14 | - |
| storm (30), residual_net, fashion-mnist | 22.9 | -34.30 | -3.17 | -0.12 | 0.11 | 2.32 | 7.48 | - |
| storm (30), transformer, synthetic | 22.3 | -25.82 | - | -0.07 | 0.12 | 1.98 | 6.70 | - |
| storm (30), transformer, fashion-mnist | 27.4 | -32.43 | - | -0.18 | 0.02 | 1.56 | 5.36 | - |
| two_drifts (30), convnet, synthetic | 13.3 | -29.02 | -1.01 | -0.06 | 0.12 | 0.35 | 1.02 | - |
| two_drifts (30), convnet, fashion-mnist | 18.0 | -52.16 | -2.32 | -0.08 | 0.01 | 0.28 | 1.15 | - |
| two_drifts (30), residual_net, synthetic | 15.5 | -31.40 | -1.88 | 0.04 | 0.36 | 0.97 | **3.18** | - |
| two_drifts (30), residual_net, fashion-mnist | 20.3 | -47.75 | -2.26 | -0.12 | 0.22 | 0.30 | 0.93 | - |
| two_drifts (30), transformer, synthetic | 16.3 | -23.59 | - | -0.07 | 0.27 | 0.99 | **4.30** | - |
| two_drifts (30), transformer, fashion-mnist | 25.0 | -44.82 | - | -0.11 | 0.05 | 0.43 | 1.36 | - |
| storm (60), perceptron, synthetic | 13.8 | -32.24 | -2.77 | -0.12 | 0.00 | 0.17 | 0.91 | - |
| storm (60), perceptron, fashion-mnist | 17.5 | -35.18 | -3.20 | -0.12 | 0.00 | 0.80 | 2.33 | - |
| two_drifts (60), perceptron, synthetic | 16.2 | -34.15 | -0.92 | -0.13 | 0.00 | 0.08 | 0.53 | - |
| two_drifts (60), perceptron, fashion-mnist | 17.0 | -29.60 | -0.92 | -0.09 | 0.00 | 0.42 | 1.06 | - |
| uneven_labels (20), perceptron, synthetic | 18.6 | -30.48 | -0.57 | -0.21 | 0.00 | -0.11 | 0.34 | - |
| uneven_labels (20), perceptron, fashion-mnist | 19.7 | -28.43 | -0.50 | -0.31 | 0.00 | 0.07 | 1.12 | - |
| six_drifts (20), perceptron, synthetic | 10.0 | -1.34 | -0.12 | -0.24 | 0.46 | -0.14 | 0.10 | - |
| six_drifts (20), perceptron, fashion-mnist | 11.2 | -1.27 | 0.01 | -0.04 | 0.48 | -0.06 | 0.21 | - |
| dusk (20), perceptron, synthetic | 17.0 | -26.83 | 0.24 | - | - | - | - | - |
| dusk (20), perceptron, fashion-mnist | 15.8 | -17.11 | -0.40 | - | - | - | - | - |
| drift_returns (20), perceptron, synthetic | 8.5 | -2.82 | -0.41 | -0.16 | 0.02 | -0.09 | 0.20 | - |
| drift_returns (20), perceptron, fashion-mnist | 10.2 | -2.05 | -0.21 | -0.07 | 0.12 | -0.07 | 0.16 | - |
| mild_drift (20), perceptron, synthetic | 8.5 | -0.70 | 0.09 | -0.18 | 0.00 | -0.13 | 0.04 | - |
| mild_drift (20), perceptron, fashion-mnist | 9.8 | -0.42 | 0.13 | -0.12 | 0.07 | -0.06 | 0.46 | - |
| moving_drift (20), perceptron, synthetic | 9.8 | -2.27 | -0.25 | -0.17 | 0.08 | -0.12 | 0.00 | - |
| moving_drift (20), perceptron, fashion-mnist | 11.3 | -2.39 | -0.05 | -0.10 | 0.10 | -0.06 | 0.31 | - |
| drifts_end (20), perceptron, synthetic | 19.5 | -26.66 | -1.44 | -0.12 | 0.00 | 0.01 | 0.34 | - |
| drifts_end (20), perceptron, fashion-mnist | 20.7 | -21.82 | -0.12 | -0.06 | 0.03 | 0.24 | 1.23 | - |
| boot_at_night (20), perceptron, synthetic | 10.1 | -1.37 | -0.07 | -0.08 | 0.22 | -0.04 | 0.46 | - |
| boot_at_night (20), perceptron, fashion-mnist | 10.7 | -1.58 | -0.12 | -0.03 | 0.22 | -0.01 | 0.34 | - |
| six_drifts (20), convnet, synthetic | 8.4 | -1.13 | -0.33 | 0.01 | 0.68 | -0.03 | 0.09 | - |
| six_drifts (20), convnet, fashion-mnist | 10.8 | -2.30 | -0.12 | -0.09 | 0.45 | -0.09 | 0.21 | - |
| dusk (20), convnet, synthetic | 15.5 | -12.23 | 0.43 | - | - | - | - | - |
| dusk (20), convnet, fashion-mnist | 16.6 | -33.69 | 0.45 | - | - | - | - | - |
| drift_returns (20), convnet, synthetic | 7.5 | -1.69 | -0.52 | -0.06 | 0.13 | 0.01 | 0.35 | - |
| drift_returns (20), convnet, fashion-mnist | 9.4 | -4.37 | -0.32 | -0.09 | 0.12 | -0.08 | 0.17 | - |
| mild_drift (20), convnet, synthetic | 7.6 | -0.90 | -0.27 | -0.03 | 0.16 | -0.02 | 0.13 | - |
| mild_drift (20), convnet, fashion-mnist | 9.5 | -5.68 | -0.16 | -0.09 | 0.11 | -0.03 | 0.74 | - |
| moving_drift (20), convnet, synthetic | 8.3 | -2.06 | -0.47 | 0.01 | 0.28 | -0.02 | 0.09 | - |
| moving_drift (20), convnet, fashion-mnist | 10.7 | -4.45 | -0.52 | -0.10 | 0.18 | -0.07 | 0.13 | - |
| drifts_end (20), convnet, synthetic | 14.0 | -23.63 | -2.23 | -0.02 | 0.16 | 0.15 | 0.72 | - |
| drifts_end (20), convnet, fashion-mnist | 21.6 | -41.32 | -1.95 | -0.05 | 0.07 | 0.21 | 1.23 | - |
| boot_at_night (20), convnet, synthetic | 8.2 | -1.12 | -0.53 | 0.00 | 0.35 | -0.00 | 0.22 | - |
| boot_at_night (20), convnet, fashion-mnist | 10.0 | -3.90 | -0.74 | -0.04 | 0.10 | -0.04 | 0.17 | - |
| two_tilts (20), perceptron, synthetic | 21.1 | -33.95 | -1.01 | -0.11 | 0.00 | 0.28 | 2.60 | - |
| two_tilts (20), perceptron, fashion-mnist | 18.6 | -40.84 | -0.02 | -0.09 | 0.03 | 0.37 | 1.79 | - |
| two_surges (20), perceptron, synthetic | 15.8 | -32.09 | -1.61 | -0.11 | 0.12 | 0.09 | 0.81 | - |
| two_surges (20), perceptron, fashion-mnist | 18.4 | -28.84 | -0.34 | -0.07 | 0.02 | 0.44 | 1.26 | - |
| scarce_labels (20), perceptron, synthetic | 20.8 | -28.22 | -1.01 | -0.02 | 0.22 | 0.07 | 0.42 | - |
| scarce_labels (20), perceptron, fashion-mnist | 19.7 | -28.42 | -1.32 | 0.01 | 0.23 | 0.33 | 1.06 | - |
| budget_420 (20), perceptron, synthetic | 14.7 | -34.26 | -0.85 | -0.12 | 0.00 | -0.05 | 0.20 | - |
| budget_420 (20), perceptron, fashion-mnist | 15.7 | -32.38 | -1.66 | -0.08 | 0.03 | 0.01 | 0.33 | - |
| budget_315 (20), perceptron, synthetic | 20.6 | -28.72 | -1.49 | -0.10 | 0.03 | 0.24 | 1.37 | - |
| budget_315 (20), perceptron, fashion-mnist | 21.1 | -27.32 | -1.46 | -0.07 | 0.03 | 0.97 | 3.44 | - |
| budget_280 (20), perceptron, synthetic | 31.3 | -19.89 | **0.83** | -0.10 | 0.05 | 0.04 | 0.34 | - |
| budget_280 (20), perceptron, fashion-mnist | 29.1 | -21.33 | -1.28 | -0.06 | 0.07 | 0.56 | 2.32 | - |
| budget_245 (20), perceptron, synthetic | 39.9 | -14.60 | -0.29 | -0.13 | 0.00 | 0.03 | 0.24 | - |
| budget_245 (20), perceptron, fashion-mnist | 40.4 | -13.53 | 0.47 | -0.07 | 0.07 | 0.44 | 2.20 | - |
| equal_class_mix (20), perceptron, synthetic | 17.7 | -30.72 | - | -0.09 | 0.06 | 0.10 | 1.47 | - |
| equal_class_mix (20), perceptron, fashion-mnist | 17.1 | -30.28 | - | -0.04 | 0.09 | 0.47 | 1.95 | - |
| moving_class_mix (20), perceptron, synthetic | 18.4 | -29.96 | - | -0.11 | 0.03 | 0.30 | 1.93 | - |
| moving_class_mix (20), perceptron, fashion-mnist | 17.7 | -29.54 | - | -0.04 | 0.18 | 0.37 | 1.05 | - |
| drift_only (20), perceptron, synthetic | 8.7 | -3.21 | -0.35 | -0.14 | 0.02 | -0.08 | 0.21 | - |
| drift_only (20), perceptron, fashion-mnist | 10.4 | -2.35 | -0.07 | -0.06 | 0.17 | -0.02 | 0.21 | - |
| minority (40), perceptron, synthetic | 8.4 | -1.42 | 0.03 | -0.16 | 0.00 | - | - | - |
| minority (40), perceptron, fashion-mnist | 9.8 | -1.23 | 0.20 | -0.12 | 0.00 | - | - | - |
| surge_only (20), perceptron, synthetic | 9.3 | -0.67 | 0.01 | -0.33 | 0.00 | - | - | - |
| surge_only (20), perceptron, fashion-mnist | 10.7 | -0.25 | 0.14 | -0.14 | 0.07 | - | - | - |
| ordinary_day (30), convnet, synthetic | 16.3 | 0.12 | - | 0.11 | 0.82 | - | - | 0.67 |
| ordinary_day (30), convnet, fashion-mnist | 18.2 | **0.21** | - | 0.21 | 0.66 | - | - | 2.00 |
| ordinary_day (30), perceptron, synthetic | 17.6 | 0.09 | - | 0.12 | 0.49 | - | - | 0.00 |
| ordinary_day (30), perceptron, fashion-mnist | 18.5 | -0.09 | - | -0.09 | 0.25 | - | - | 0.00 |
| night_after_boot (20), convnet, synthetic | 7.6 | -1.63 | - | -0.05 | 0.06 | 0.01 | 0.25 | - |
| night_after_boot (20), convnet, fashion-mnist | 9.6 | -4.25 | - | -0.05 | 0.09 | 0.02 | 0.82 | - |
| night_after_boot (20), perceptron, synthetic | 8.9 | -2.51 | - | -0.12 | 0.02 | -0.07 | 0.35 | - |
| night_after_boot (20), perceptron, fashion-mnist | 10.5 | -1.82 | - | -0.08 | 0.08 | -0.03 | 0.27 | - |
| surge_only (8), perceptron, synthetic | 9.2 | -0.58 | -0.20 | -0.24 | 0.03 | - | - | - |
| surge_only (8), perceptron, fashion-mnist | 9.9 | -0.46 | 0.14 | -0.16 | 0.13 | - | - | - |
| mislabelling (8), convnet, synthetic | 9.6 | 3.28 | -0.66 | 0.00 | 0.24 | - | - | - |
| mislabelling (8), convnet, fashion-mnist | 13.3 | 4.82 | -0.40 | -0.09 | 0.21 | - | - | - |
| mislabelling (8), perceptron, synthetic | 10.5 | 3.03 | -0.45 | -0.07 | 0.14 | - | - | - |
| mislabelling (8), perceptron, fashion-mnist | 10.3 | 1.11 | -0.51 | -0.07 | 0.22 | - | - | - |

## Costs

Extra refusals are those of the surging boxes, over greedy batching.

| scenario (boxes), model, data | extra refusals | late or lost | skipped rounds | kB per box and period | surging boxes' request share over weight share |
| --- | --- | --- | --- | --- | --- |
| stadium_exit (200), perceptron, synthetic | 0.07 | 0 | 2 of 47 | 217 | 0.00 |
| stadium_exit (200), perceptron, fashion-mnist | 0.09 | 0 | 2 of 52 | 169 | 0.00 |
| long_drift (20), perceptron, synthetic | 0.07 | 0 | 0 of 115 | 215 | - |
| long_drift (20), perceptron, fashion-mnist | 0.07 | 0 | 0 of 115 | 191 | - |
| stadium_exit (30), convnet, synthetic | 0.07 | 0 | 0 of 45 | 95 | 0.00 |
| stadium_exit (30), convnet, fashion-mnist | 0.07 | 0 | 0 of 45 | 112 | 3.63 |
| stadium_exit (30), residual_net, synthetic | 0.07 | 0 | 0 of 45 | 57 | 0.00 |
| stadium_exit (30), residual_net, fashion-mnist | 0.07 | 0 | 0 of 47 | 62 | 0.00 |
| stadium_exit (30), transformer, synthetic | 0.07 | 0 | 0 of 45 | 78 | 0.00 |
| stadium_exit (30), transformer, fashion-mnist | 0.07 | 0 | 0 of 45 | 79 | 1.55 |
| storm (30), convnet, synthetic | 0.74 | 0 | 0 of 45 | 91 | 3.69 |
| storm (30), convnet, fashion-mnist | 0.74 | 0 | 0 of 45 | 108 | 3.89 |
| storm (30), residual_net, synthetic | 0.74 | 0 | 0 of 45 | 54 | 3.55 |
| storm (30), residual_net, fashion-mnist | 0.74 | 0 | 0 of 45 | 61 | 0.00 |
| storm (30), transformer, synthetic | 0.75 | 0 | 0 of 47 | 77 | 3.62 |
| storm (30), transformer, fashion-mnist | 0.74 | 0 | 0 of 45 | 79 | 1.54 |
| two_drifts (30), convnet, synthetic | 0.07 | 0 | 0 of 45 | 96 | - |
| two_drifts (30), convnet, fashion-mnist | 0.07 | 0 | 0 of 45 | 113 | - |
| two_drifts (30), residual_net, synthetic | 0.07 | 0 | 0 of 45 | 59 | - |
| two_drifts (30), residual_net, fashion-mnist | 0.07 | 0 | 0 of 45 | 62 | - |
| two_drifts (30), transformer, synthetic | 0.07 | 0 | 0 of 45 | 79 | - |
| two_drifts (30), transformer, fashion-mnist | 0.07 | 0 | 0 of 45 | 80 | - |
| storm (60), perceptron, synthetic | 0.68 | 0 | 0 of 45 | 193 | 0.76 |
| storm (60), perceptron, fashion-mnist | 0.71 | 0 | 0 of 45 | 167 | 0.00 |
| two_drifts (60), perceptron, synthetic | 0.09 | 0 | 2 of 49 | 193 | - |
| two_drifts (60), perceptron, fashion-mnist | 0.10 | 0 | 0 of 45 | 170 | - |
| uneven_labels (20), perceptron, synthetic | 0.05 | 0 | 0 of 45 | 194 | - |
| uneven_labels (20), perceptron, fashion-mnist | 0.06 | 0 | 0 of 45 | 177 | - |
| six_drifts (20), perceptron, synthetic | 0.00 | 0 | 2 of 88 | 233 | - |
| six_drifts (20), perceptron, fashion-mnist | 0.00 | 0 | 2 of 85 | 196 | - |
| dusk (20), perceptron, synthetic | 0.00 | 0 | 3 of 60 | 239 | - |
| dusk (20), perceptron, fashion-mnist | 0.00 | 0 | 4 of 62 | 186 | - |
| drift_returns (20), perceptron, synthetic | 0.00 | 0 | 0 of 55 | 209 | - |
| drift_returns (20), perceptron, fashion-mnist | 0.00 | 0 | 0 of 56 | 177 | - |
| mild_drift (20), perceptron, synthetic | 0.00 | 0 | 0 of 50 | 194 | - |
| mild_drift (20), perceptron, fashion-mnist | 0.00 | 0 | 0 of 50 | 170 | - |
| moving_drift (20), perceptron, synthetic | 0.00 | 0 | 2 of 68 | 229 | - |
| moving_drift (20), perceptron, fashion-mnist | 0.00 | 0 | 4 of 65 | 195 | - |
| drifts_end (20), perceptron, synthetic | 0.06 | 0 | 0 of 40 | 179 | - |
| drifts_end (20), perceptron, fashion-mnist | 0.07 | 0 | 0 of 40 | 162 | - |
| boot_at_night (20), perceptron, synthetic | 0.00 | 0 | 0 of 35 | 204 | - |
| boot_at_night (20), perceptron, fashion-mnist | 0.00 | 0 | 0 of 34 | 172 | - |
| six_drifts (20), convnet, synthetic | 0.00 | 0 | 6 of 86 | 99 | - |
| six_drifts (20), convnet, fashion-mnist | 0.00 | 0 | 0 of 90 | 128 | - |
| dusk (20), convnet, synthetic | 0.00 | 0 | 2 of 69 | 146 | - |
| dusk (20), convnet, fashion-mnist | 0.00 | 0 | 1 of 59 | 141 | - |
| drift_returns (20), convnet, synthetic | 0.00 | 0 | 1 of 56 | 99 | - |
| drift_returns (20), convnet, fashion-mnist | 0.00 | 0 | 0 of 55 | 123 | - |
| mild_drift (20), convnet, synthetic | 0.00 | 0 | 0 of 52 | 92 | - |
| mild_drift (20), convnet, fashion-mnist | 0.00 | 0 | 0 of 55 | 126 | - |
| moving_drift (20), convnet, synthetic | 0.00 | 0 | 5 of 63 | 105 | - |
| moving_drift (20), convnet, fashion-mnist | 0.00 | 0 | 0 of 67 | 136 | - |
| drifts_end (20), convnet, synthetic | 0.06 | 0 | 2 of 42 | 87 | - |
| drifts_end (20), convnet, fashion-mnist | 0.06 | 0 | 0 of 40 | 104 | - |
| boot_at_night (20), convnet, synthetic | 0.00 | 0 | 0 of 33 | 92 | - |
| boot_at_night (20), convnet, fashion-mnist | 0.00 | 0 | 0 of 35 | 115 | - |
| two_tilts (20), perceptron, synthetic | 0.06 | 0 | 0 of 45 | 193 | - |
| two_tilts (20), perceptron, fashion-mnist | 0.06 | 0 | 0 of 45 | 169 | - |
| two_surges (20), perceptron, synthetic | 0.12 | 0 | 0 of 53 | 187 | - |
| two_surges (20), perceptron, fashion-mnist | 0.12 | 0 | 0 of 49 | 167 | - |
| scarce_labels (20), perceptron, synthetic | 0.06 | 0 | 0 of 45 | 176 | - |
| scarce_labels (20), perceptron, fashion-mnist | 0.07 | 0 | 0 of 45 | 154 | - |
| budget_420 (20), perceptron, synthetic | 0.00 | 0 | 0 of 45 | 194 | - |
| budget_420 (20), perceptron, fashion-mnist | 0.00 | 0 | 0 of 45 | 170 | - |
| budget_315 (20), perceptron, synthetic | 0.79 | 0 | 0 of 45 | 193 | - |
| budget_315 (20), perceptron, fashion-mnist | 0.86 | 0 | 0 of 45 | 170 | - |
| budget_280 (20), perceptron, synthetic | 0.77 | 0 | 3 of 45 | 190 | - |
| budget_280 (20), perceptron, fashion-mnist | 0.79 | 0 | 4 of 45 | 164 | - |
| budget_245 (20), perceptron, synthetic | 0.93 | 0 | 5 of 45 | 190 | - |
| budget_245 (20), perceptron, fashion-mnist | 0.94 | 0 | 2 of 45 | 161 | - |
| equal_class_mix (20), perceptron, synthetic | 0.07 | 0 | 0 of 45 | 194 | - |
| equal_class_mix (20), perceptron, fashion-mnist | 0.07 | 0 | 0 of 45 | 170 | - |
| moving_class_mix (20), perceptron, synthetic | 0.06 | 0 | 0 of 45 | 194 | - |
| moving_class_mix (20), perceptron, fashion-mnist | 0.07 | 0 | 0 of 47 | 169 | - |
| drift_only (20), perceptron, synthetic | 0.00 | 0 | 0 of 45 | 208 | - |
| drift_only (20), perceptron, fashion-mnist | 0.00 | 0 | 0 of 46 | 176 | - |
| minority (40), perceptron, synthetic | 0.00 | 0 | 0 of 43 | 178 | - |
| minority (40), perceptron, fashion-mnist | 0.00 | 0 | 0 of 41 | 162 | - |
| surge_only (20), perceptron, synthetic | 0.03 | 0 | 0 of 40 | 189 | - |
| surge_only (20), perceptron, fashion-mnist | 0.03 | 0 | 0 of 40 | 164 | - |
| ordinary_day (30), convnet, synthetic | 0.00 | 0 | 16 of 57 | 73 | - |
| ordinary_day (30), convnet, fashion-mnist | 0.00 | 0 | 7 of 55 | 101 | - |
| ordinary_day (30), perceptron, synthetic | 0.00 | 0 | 6 of 53 | 184 | - |
| ordinary_day (30), perceptron, fashion-mnist | 0.00 | 0 | 2 of 51 | 159 | - |
| night_after_boot (20), convnet, synthetic | 0.00 | 0 | 0 of 35 | 83 | - |
| night_after_boot (20), convnet, fashion-mnist | 0.00 | 0 | 0 of 35 | 104 | - |
| night_after_boot (20), perceptron, synthetic | 0.00 | 0 | 0 of 35 | 173 | - |
| night_after_boot (20), perceptron, fashion-mnist | 0.00 | 0 | 0 of 35 | 146 | - |
| surge_only (8), perceptron, synthetic | 0.03 | 0 | 0 of 40 | 187 | - |
| surge_only (8), perceptron, fashion-mnist | 0.03 | 0 | 2 of 40 | 165 | - |
| mislabelling (8), convnet, synthetic | 0.00 | 0 | 0 of 40 | 95 | - |
| mislabelling (8), convnet, fashion-mnist | 0.00 | 0 | 0 of 40 | 115 | - |
| mislabelling (8), perceptron, synthetic | 0.00 | 0 | 0 of 40 | 198 | - |
| mislabelling (8), perceptron, fashion-mnist | 0.00 | 0 | 0 of 40 | 166 | - |

## Settings

c0 is the period of the onset. The task weights gain 1.8 points, against a withdrawn goal of 4. With
`reserve_training` and early commits, the ratio at a budget of 245 is 1.4, against a withdrawn 1.7.

| scenario (boxes), model, data | setting | bad answers with it | c0, c1, c2 with it | bad answers by default | c0, c1, c2 by default |
| --- | --- | --- | --- | --- | --- |
| two_drifts (60), perceptron, synthetic | `variants.enabled=false` | 22.6 | 45.6, 30.4, 26.5 | 16.2 | 42.9, 23.7, 18.0 |
| two_drifts (60), perceptron, fashion-mnist | `variants.enabled=false` | 21.2 | 42.8, 27.3, 23.5 | 17.0 | 43.7, 22.4, 17.8 |
| uneven_labels (20), perceptron, synthetic | `training.use_task_weights=false` | 20.4 | 49.0, 32.2, 25.0 | 18.6 | 47.2, 28.8, 22.1 |
| uneven_labels (20), perceptron, fashion-mnist | `training.use_task_weights=false` | 21.5 | 48.8, 32.8, 24.6 | 19.7 | 45.5, 28.3, 22.3 |
| budget_245 (20), perceptron, synthetic | `serving.reserve_training=true` | 35.7 | 51.5, 33.8, 25.0 | 39.9 | 60.1, 53.3, 40.3 |
| budget_245 (20), perceptron, fashion-mnist | `serving.reserve_training=true` | 36.0 | 50.8, 34.0, 23.4 | 40.4 | 59.2, 53.5, 43.5 |
| equal_class_mix (20), perceptron, synthetic | `adaptation.enabled=true` | 17.9 | 43.3, 26.9, 20.6 | 17.7 | 43.3, 26.1, 20.3 |
| equal_class_mix (20), perceptron, fashion-mnist | `adaptation.enabled=true` | 17.4 | 42.0, 22.6, 18.9 | 17.1 | 43.0, 21.9, 18.2 |
| moving_class_mix (20), perceptron, synthetic | `adaptation.enabled=true` | 16.4 | 37.1, 22.4, 19.7 | 18.4 | 44.0, 26.2, 22.5 |
| moving_class_mix (20), perceptron, fashion-mnist | `adaptation.enabled=true` | 16.3 | 39.9, 22.6, 17.5 | 17.7 | 43.1, 23.4, 19.8 |

## Method

A policy's **excess** is its bad-answer rate over the whole run minus `oracle`'s. The **ratio** is the best
baseline's excess divided by that of `dpp`. For both, every policy commits once a period, so `dpp` runs
with `early_commits.enabled=false`. All other figures are for its default, which commits early.

The figures are from the [simulator](../src/mirabel/harness/simulation/README.md), with the emulated device, as means over seeds 401 to
405, on which nothing was tuned. Each cell is synthetic / Fashion-MNIST, in per cent or points. A ratio
in brackets rests on an excess under 1 point, and is mostly noise.

`dpp` has one setting for the reference perceptron, the [example convnet](../examples/fashion_mnist/convnet.py),
a [residual net](../benchmarks/policies/residual_net.py) and a [transformer](../benchmarks/policies/transformer.py).
It was never tuned on the transformer, which is therefore the best guide for a new model. Each baseline
was [tuned for each model](baseline-tuning.md), and runs without its gate, which suits it better.

```sh
python benchmarks/policies/evaluate.py --data synthetic fashion-mnist.npz --output-dir evaluation
```

That takes about 80 core-hours of AMD EPYC virtual machines, and can be sharded.
[The journal](policy-evaluation.md) has its full tables.

## Release 0.5.0 against 0.4.0

Bad answers of `dpp` in per cent: the perceptron, 20 simulated boxes, synthetic scenes and seed 811, one run each. 1e345d41 precedes a whole model's six early rounds.
The runs of `dusk` and `budget_280` were stopped before they ended.

| Scenario | eedcd8e | 1e345d41 |
| --- | --- | --- |
| `stadium_exit` | 20.57 | 20.53 |
| `storm` | 13.19 | 13.52 |
| `two_drifts` | 20.06 | 19.53 |
| `drifts_end` | 20.14 | 21.12 |
| `two_tilts` | 21.03 | 19.90 |
| `scarce_labels` | 25.02 | 25.12 |
| `drift_returns` | 7.45 | 7.43 |
| `boot_at_night` | 9.19 | 8.00 |
| `mild_drift` | 7.80 | 7.37 |
| `six_drifts` | 9.15 | 9.06 |
| `overload` | 29.25 | 29.21 |
| `ordinary_day` | 17.41 | 17.41 |

The new mean is 0.17 point lower. `drifts_end` was also 0.2 and 0.3 worse with [input signatures](input-signatures.md#results) on two other seeds; we did not find the cause.
