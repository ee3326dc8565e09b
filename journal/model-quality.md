# When a model needs `--force`

**Problem.** `fit` printed 100% for a head that had forgotten two classes, a transformer that stayed
at chance became version 1, and no accuracy stopped `publish`.

## Chance

| Definition | Verdict |
| --- | --- |
| One over the number of classes | On paper: a constant answer passes on uneven classes, and counts and sets have no such number |
| The best constant answer | On paper: it refuses a useful detector of a rare hazard |
| A binomial error around either | On paper: with one hazard in 100 rows, it refuses a perfect model |
| **The model's own answers in random order** | One rule for every kind of task. 100 permutations also give the noise |

The comparison with the previous model is paired, and uses only the classes that both know. Otherwise
the rows of a new class, which the old model always gets wrong, hide a loss on the old classes.

Refusals in 500 simulated trials with five even classes. The two models' errors are independent, which
is the noisiest case.

| Model | 20 rows | 100 rows | 1,000 rows |
| --- | --- | --- | --- |
| At chance | 97% | 98% | 100% |
| 50% right | 15% | 0 | 0 |
| 80% right | 0 | 0 | 0 |
| 85% right, as the previous model | 0.4% | 1.4% | 0.2% |
| 5 points worse | 3% | 8% | 38% |
| 10 points worse | 6% | 27% | 99.6% |
| 30 points worse | 39% | 99% | 100% |

No measurement on rows of the new file can show a class that the file lacks, so `fit` checks that
separately, before it trains.

## The rate of version 1

A two-block transformer of width 48 was reported to stay at chance at 0.003 and to learn at 0.0004.
Four such networks did not reproduce that on the synthetic scenes. Accuracy in per cent on training
rows, one seed:

| Network | Steps | 0.003 | 0.0004 |
| --- | --- | --- | --- |
| 7x7 patches, normalisation first | 1,200 | 83 / 80 / 92 | 73 / 71 / 82 |
| 7x7 patches, normalisation last | 1,200 | 83 / 77 / 90 | 76 / 68 / 69 |
| 4x4 patches, normalisation last | 700 | 87 / 84 / 91 | 73 / 67 / 49 |
| One token per row of pixels | 700 | 85 / 89 / 92 | 69 / 68 / 71 |

So a lower default would cost most networks 7 points or more. Training restarts at 0.0004 only if it
ends near chance, and keeps the better result. A network that divided its inputs by 255 a second time
stayed at chance at both rates, and `init` refused it.

On data that the perceptron separates, 162 steps took 25 s of CPU time, because tiny errors led to
subnormal products. With errors below 1e-12 set to zero, the command takes 2.2 s.
