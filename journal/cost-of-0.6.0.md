# What the fixes of 0.6.0 cost a dense host

The fixes of an earlier release added 20% of CPU time, and a host of 1,000 boxes collapsed. So these were timed against 0.5.0 (b5ad113e), alternately, on real boxes.
Each side ran its own load generator; they differ only in the outcome that they record for a request with no connection.

```sh
python benchmarks/serving/dense_host.py --scenario benchmarks/serving/uneven_surges.toml --boxes 1000 --seed 23 --interval-s 20
```

## 1,000 boxes on 32 EPYC vCPUs
CPU times are microseconds for each on-time answer in the surge. "Now" is 9efd61a8.

| | 0.5.0 | Now |
| --- | --- | --- |
| Withheld by the hypervisor in the surge, % | 1.4; 0.1; 0.2 | 2.3; 0.0; 0.0 |
| Server | 149; 136; 134 | 152; 131; 124 |
| Agent | 48.5; 40.3; 38.6 | 50.9; 43.1; 40.1 |
| Trainer, at idle priority | 22.7; 27.7; 27.9 | 21.4; 36.2; 39.0 |
| Coordinators | 16.0; 17.0; 16.9 | 16.5; 16.4; 16.0 |
| Idle in the surge, % | 5.0; 11.9; 13.1 | 5.6; 11.4; 14.1 |
| The whole run's CPU time, s | 3,660; 3,251; 3,161 | 3,354; 3,254; 3,183 |
| Late, of 9.99 million | 0; 0; 0 | **2,861**; 0; 0 |
| Lost | 0; 0; 0 | 0; 0; 0 |
| Bad answers, % | 44.8; 37.8; 36.2 | 46.5; 37.4; 37.2 |

The run with late requests had the most time withheld, and a stall of 295 ms; no other run had one over 53 ms. The generator, which did not change, also took 8% less in the two calm runs of "Now",
so the server's lower times are probably the machine's, and the agent's rise is then nearer 13% than 5%.

An earlier series, with 8688bd16, ran on a host that withheld a third to a half of the CPU time. It compares nothing: four of its six runs, two of each side, gave no summary, and the other two collapsed,
with 5.4 million (0.5.0) and 6.8 million requests lost.

## 100 boxes on four EPYC vCPUs
Under 0.4% was withheld, and no request was late or lost. "Now" is 238ed575.

| | 0.5.0 | Now |
| --- | --- | --- |
| Server | 129; 134; 138 | 130; 135; 134 |
| Agent | 34.6; 34.0; 36.3 | 40.1; 41.0; 38.7 |
| Trainer | 33.1; 28.4; 30.1 | 48.7; 47.2; 45.9 |
| Idle in the surge, % | 24.2; 22.7; 20.2 | 17.4; 15.7; 16.5 |
| Bad answers, % | 31.8; 32.9; 33.0 | **35.1; 34.9; 35.5** |

So the server costs the same, **the agent about 14% more, and the trainer 55% more** where it can get the time. Neither rise has been profiled.

## The bad answers
The simulator ran the same scenario with 30 boxes, at eight commits. Bad answers in per cent, for seeds 1 to 3:

| After | Bad answers |
| --- | --- |
| 0.5.0, and the [rule of evidence](camera-evidence.md) | 35.51; 33.92; 29.33 |
| [Drawing every label](label-gaps.md) | 35.36; 34.14; 28.97 |
| The rule of three for each head, and no alignment in a crowd | 35.39; 33.98; 29.11 |
| [The class prior](bug-one-class-labels.md) | 35.52; 35.35; 30.80 |
| All later changes | 35.57; 35.44; 30.78 |

The loss comes with the class prior: a variant no longer gains from its own boxes' uneven classes. It stays, since without it three boxes can collapse a public variant.
Letting each box apply its own mix to its answers might win that back without sharing it. It was later [won back in other ways](first-steps-of-a-drift.md).
