# Variants within 400 kB a round

## The problem

An update and a delta of the reference model took 372 kB a round with reports. A whole model is 2 MB,
so one careless download of a variant costs a box five rounds of its traffic.

## Design

A box downloads one model per version, the one that it serves. It gets another only when its learner
asks to try or switch. Every model has one delta, from its parent in the version before, so the box walks
back through at most six versions' pointers until it reaches a digest that it has on disk. A model that
a round did not change keeps its digest and its delta, and costs nothing.

Downloading every variant ahead would make a switch instant. At 215 kB a delta it was not worth trying.

## How many files to keep

With two files, a box no longer has the stable model from which a variant was founded, nor the one that
it left. Simulator, 36 boxes, seed 11, 3.4 bits a delta; kB per box and round:

| Scenario | Files | Mean | Worst box | Whole models downloaded (rounds above 1.5 MB) |
| --- | --- | --- | --- | --- |
| `stadium_exit` | 2 | 335 | 546 | 4 |
| | **8** | 322 | 432 | 0 |
| `two_drifts` | 2 | 381 | 828 | 10 |
| | **8** | 338 | 604 | 1 |
| `drift_only` | 2 | 353 | 566 | 6 |
| | **8** | 333 | 453 | 0 |

The bad-answer rates were equal, since these links are unlimited. With eight files, `two_tilts` took 344,
`storm` 319, `minority` 314 and `long_drift` 326.

## Fewer bits in a delta

The real cluster took more: 373 kB on `stadium_exit` and 405 on `two_drifts` (40 boxes, seed 11, TLS). Its
boxes also fetch the version that the last round commits, which a simulation ends before, so the real
figure is the steady one. That missed the limit, and we shortened the deltas. Simulator, 36 boxes, seeds
11 to 13:

| Scenario | Bits | Bad answers, % | kB |
| --- | --- | --- | --- |
| `stadium_exit` | 3.4 | 20.13, 16.10, 16.37 | 326, 325, 323 |
| | **2.7** | 19.89, 15.99, 16.27 | 296, 291, 281 |
| `two_drifts` | 3.4 | 19.09, 18.88, 16.72 | 344, 335, 357 |
| | **2.7** | 19.11, 19.36, 16.77 | 300, 298, 330 |

The difference in accuracy has either sign and is within the noise of a seed. We did not try this with a
convolutional model. The baselines keep 3.4 bits.

With 2.7 bits, a real run of `two_drifts` took 361 kB (20 boxes, seed 11, TLS, an MTU of 1,500), and
`storm` 325 kB (10 boxes).

## What remains

The limit holds for the fleet's mean over a run, and not for each box in each round. A box that returns
to the stable model downloads every delta that it skipped, or the whole model after six versions. In the
round in which a drift ends, the fleet's mean was 364 to 553 kB at 3.4 bits. A delta across several
versions cannot be both short and exact, because a sum of quantised steps has more levels than each.
