# Re-centring the first layer at a drift

## The problem
Better estimates of a layer's input mean made the perceptron worse. Restarting the optimiser's
statistics at the drift took its error on synthetic data from 19.8 to 24.7. A centred step leaves each
unit's mean output alone, so the offset that the drift had added stayed. The outdated mean had been
removing part of it by accident.

Figures are the drifted error in the loop of [local-optimizer.md](local-optimizer.md#the-second-search).

## Options
The perceptron, over two commits. The bias of the first layer is changed once, at the alarm.

| Each unit gets back | Synthetic | Fashion-MNIST |
| --- | --- | --- |
| Nothing | 22.4 | 19.9 |
| Its mean in units of its own deviation, from 2,000 pooled rows, uncharged | 18.9 | 18.2 |
| The same in every layer | 19.5 | 18.4 |
| The same from the box's rows | 20.0 | 19.1 |
| **Its mean in units of the inputs' deviation, from the box's rows** | 19.4 | 18.6 |
| Its mean in units of its own deviation, at each refresh of the optimiser's statistics | 21.9 | 19.9 |

Restoring the plain mean, or the mean and the deviation, cost Fashion-MNIST 2 to 3 points. That
explains the earlier verdict of "uneven" on removing the drift's mean. The optimiser's statistics mix
three tasks, which probably explains the last row.

**A change of the bias harms the other cameras.** Their tasks' error went from 6.5 to 9.8. A variant
was then not harmless, so its boxes ran two models and took a quarter fewer steps, which cancelled the
gain in the simulator. The loop has no serving and did not show it. The change is now of rank one,
along Fisher's discriminant between the old and the new rows:

| Surging and quiet boxes | Drifted | Other tasks |
| --- | --- | --- |
| Nothing | 29.6 | 6.5 |
| The bias | 26.8 | 9.8 |
| **Rank one** | 26.9 | 6.6 |

**Convolutions gain nothing**: 20.9 with a shifted bias and 20.8 without, in 32 runs each. So only a
dense first layer is changed. Scaling its weights to undo the loss of contrast cost 1.0.

## Drifts that it was not designed on
The bundled drifts include a fixed pattern and a loss of contrast, which suit this rule. These six
were run after the rule was chosen. Three commits, four seeds; synthetic / Fashion-MNIST.

| Drift | Without | With |
| --- | --- | --- |
| A tilt | 27.0 / 18.7 | 27.0 / 19.2 |
| Blur | 13.0 / 13.8 | 13.1 / 13.8 |
| Shake | 28.5 / 22.6 | 26.9 / 22.7 |
| Edge images | 26.7 / 20.7 | 23.3 / 21.8 |
| A third of the image covered | 37.7 / 17.3 | 21.4 / 16.7 |
| Negative images | 29.7 / 43.8 | 11.7 / 32.7 |

The two large gains are on drifts that move the inputs' mean, as the bundled ones do. The other four
range from a gain of 3.4 to a loss of 1.1.

In the simulator, on the first 600 s of synthetic `storm` with 14 boxes and seeds 71 to 74, the perceptron
had 19.3% bad answers. Without the restart and the re-centring it had 21.9%, and 20.0% without amplification,
at the earlier extrapolation and stable step. Both were worse on every seed.

## Limits
Applied twice, the change would add an offset as large as the drift's. A variant may already contain
it, so only a box on the stable model applies it. It needs examples from before the drift.
