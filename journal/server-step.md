# From the average to the next version

The spectral step below has since been removed: see the end of [local-optimizer.md](local-optimizer.md).

## The problem
Averaging hundreds of boxes removes their noise, so the server can afford a longer step than any box.
A plain multiple does not work. In `stadium_exit` (60 boxes), scaling the first drifted round's average
by 0, 1, 2 and 3 gave 65%, 29%, 42% and 51% error, and in a late round 17%, 16%, 19% and 23%. A few
directions have converged and overshoot, while most have barely moved.

Figures are bad-answer rates from the simulator, on seeds 1 to 3, with 100 boxes unless stated.

## Flattening the spectrum
Each singular value of a backbone matrix's average is multiplied by `(largest / value) ^ p`, at most
10 before the power. This needs no data and no state. Its eigendecompositions are of the shorter side.

| Rule for `p` | `stadium_exit`, seed 1 | Drifted error after the first and the fifth commit |
| --- | --- | --- |
| 0 | 22.1 | 31, 17 |
| 1 | 25.2 | 57, 13 |
| 1, but relative to the third singular value | 21.0 | 31, 15 |
| 1 - error rate | 21.0 | 30, 15 |

The rows come from different stages of tuning. Full flattening is best late and ruinous in the first
round, when the model is far from any quadratic region; the reported error rate separates the two.

I first shrank `p` only for small fleets, by `n / (n + 10)`, believing that noise was the limit. At 300
boxes that let `p` grow, and a cold task lost 4.6 points. A constant factor of 0.7 fixed it:

| 300 boxes | `stadium_exit`, seeds 1, 2, 3 | Worst cold task |
| --- | --- | --- |
| No factor, server rate 1.1 | 20.7, 19.7, 19.2 | +4.6 |
| Factor 0.5, server rate 1.05 | 20.7, 19.8, 19.1 | +0.8 |
| **Factor 0.7, server rate 1.05** | 20.3, 19.6, 18.9 | +0.7 |

Small fleets still need the damping. With 10 boxes and none, the cold tasks averaged 20% and 9% error,
against 17% and 6% with it. With 6 boxes and no drift, an hour of rounds cost 0.9 point against a frozen
model (FedAvg: 3.6); stronger damping turned that into a gain of 0.7 but slowed recovery from a drift.

## Tried and dropped
| Idea | Mean change in three or four runs | Why not |
| --- | --- | --- |
| Server momentum 0.5 | +0.6 | |
| Momentum 0.4, with boxes starting from the look-ahead point | -0.2 | within noise, and the close would need the previous version |
| The same look-ahead inside the update, then flattened | +1.9 | the gain compounds from round to round |
| A gain per direction from its agreement with the previous step | -0.2 | as for momentum |
| Upload the unconverged part separately and flatten only that | +0.1 to +0.9 | twice the bytes |
| Raise all singular values above the largest | +1.2 or more | |

## The gate
The validation data only accepts or shortens a step. I did not use it to fine-tune or to choose among
steps, which would make it a worse test. `dpp` stays within about 2 points of version 1 over a run, but
the first drifted commit can cost more. With a tolerance of 5 points, `two_surges` went from 22% to 36%
because recovery was blocked. So the tolerance stays at 15.

## With variants and the Polyak optimiser

`stadium_exit` with 40 boxes; synthetic seeds 1 and 3, and Fashion-MNIST seed 2.

| | bad answers |
| --- | --- |
| **default** | 16.25, 15.72, 17.67 |
| server rate 0.85 | 16.51, 15.96, 17.80 |
| server rate 1.25 | 16.62, 16.15, 18.32 |
| no spectral step | -, 16.08, 17.93 |
| no damping for few updates | -, 15.95, 17.82 |

The spectral step and the damping gain only 0.15 to 0.35, but in every run, so both stay.

We replayed the first four commits of five runs with other steps. The first commit prefers a rate of
0.8 to 1.2 and later ones 1.2 to 1.5, but a schedule would gain only about half a point of drifted
error. Momentum, and other rates for the first layer or the heads, gained nothing consistent.

A wrong guess: leaving out the biases' step raised the first commit's error from 26% to 69%, because
centring ties each bias to its weights. So we expected a gain from passing the biases through the same
spectral map as their weights. The errors moved by -1.4 to +1.1, and we dropped it.

Thirty drifted boxes gave a first commit of 26.2%, and twelve 27.7%. What limits it is each box's 80
steps, not the average's noise.

The gate of the section above is now that of a single model. [variants.md](variants.md) has the stable
model's. It tries three steps and not five, since each is a pass over its data: 11 s with ResNet-18.
