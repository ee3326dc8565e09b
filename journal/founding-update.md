# The length of the update that founds a variant

## The problem
In `uneven_surges`, a box takes about three steps in a drift's first round, and the first model repaired only 5 to 20 of about 70 points.
**The limit** is the device's spare time, as in [the first steps](first-steps-of-a-drift.md). A longer update costs none of it.

## Each change's gain
We saved the first updates of simulations and closed them again. A figure is the first model's error on the drifted task, in per cent, on seeds 4, 5, 6 and 11.
"New" boxes had run for 10 s before the drift, and "old" ones for 70 s.

| | About 50 new boxes | About 28 old boxes |
| --- | --- | --- |
| Before | 68.7; 64.2; 68.5; 67.3 | 59.9; 58.6; 59.2; 61.7 |
| [The weight of all labels](bug-first-update-weight.md) | 67.3; 64.2; 66.4; 64.5 | 61.2; 60.3; 59.4; 62.6 |
| **And `n` steps lengthened by `min(8 / n, 2)`** | **61.6; 62.4; 56.2; 56.2** | **57.0; 57.3; 58.6; 55.3** |
| With `min(6 / n, 2)` instead | 62.0; 63.0; 54.0; 57.6 | 58.3; 59.1; 60.9; 58.9 |
| With `min(10 / n, 2)` instead | 61.4; 61.4; 56.9; 54.8 | 59.8; 56.9; 56.1; 55.2 |

The weights alone raise the new boxes' effective count from 7 or 8 to between 21 and 30, but cost old boxes a point. The box applies the factor, since only it can leave out the re-centring.
It does so only for a whole model, a certain drift and a stable base. The other tasks' error rose by up to half a point.

**Later rounds must not be lengthened.** A factor of 1.5 changed the second model by -3 to +14 points, and the third by -1 to +3.

## Whole runs
50 real boxes on two cores, of which 10 surge and drift. The two builds ran side by side, once for each seed. Bad answers are the fleet's, in the 60 s from the onset, or 45 s for old boxes.

| Seed | Error of each repaired version, before | Now | Bad answers, before | Now |
| --- | --- | --- | --- | --- |
| 2 | 71.4, 50.5, 39.8, 31.7 | 54.4, 48.2, 38.4, 30.7 | 41.0 | 39.8 |
| 3 | 59.6, 41.2, 34.5, 31.1 | 50.8, 42.3, 35.6, 30.3 | 35.6 | 35.6 |
| 7 | 56.9, 44.5, 37.7, 34.5 | 53.9, 44.8, 40.5, 34.4 | 38.8 | 39.3 |
| 11 | 70.1, 48.8, 43.7, 34.3 | 60.1, 46.3, 40.7, 36.9 | 41.3 | 40.2 |
| 7, old boxes | 58.8, 48.9, 38.4 | 50.0, 45.6, 37.6 | 42.9 | 41.4 |
| 11, old boxes | 71.6, 49.9, 39.3 | 66.5, 51.7, 40.5 | 44.2 | 43.9 |

The first model serves for only 8 s, so its 9 points are 0.6 of the bad answers. The error of all other answers stayed within 0.1.
In simulations of 8 boxes, the first model went from 59.4 to 61.0 on seed 1 and from 70.4 to 60.0 on seed 2, and the bad answers from 50.3 to 51.0 and from 56.3 to 53.8.

## What is left
- Only the perceptron on synthetic scenes was measured, and no fleet of over 60 boxes.
- Only 10 to 18 of the 28 old boxes re-centred, so the average has about half of that shift.
- An update that the agent recovers is not lengthened.
- An alarmed box whose only steps drew right answers still uploads zeros, which count in the stable model. That was one of 27 in a simulation.
