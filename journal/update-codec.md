# Quantised updates and deltas

## The problem
2 MB each way is 4 MB a round, and the target is 400 kB with about 20 kB of reports. In `storm` the
surging boxes upload at 0.5 Mbit/s, so a full update takes 32 s and often misses its round.

## Design
One quantiser serves both directions: a uniform step per tensor, one int8 per parameter, and
Zstandard for entropy coding. It decodes in about 1 ms, and the declared size bounds the allocation.
The coordinators add the dequantised step to the base and commit that, so a box gets the same bytes
from one float32 product and one sum per parameter.

Simulator, 100 boxes; bad answers in percent, and kB per box and round on `stadium_exit`:

| Bits up, down | kB | `stadium_exit`, seeds 1 and 3 | `storm`, seed 3 | `drift_only`, seed 1 |
| --- | --- | --- | --- | --- |
| 32, 32 | 3,765 | 21.0, 19.3 | 29.2 | 14.8 |
| **2.5, 3.4** | 354 | 20.8, 19.5 | 16.0 | 14.8 |
| 2.5, 3.4, no error feedback | 354 | 20.9, 19.5 | 16.1 | 14.8 |
| 1.5, 2 | 216 | 21.2, 19.6 | 16.1 | 15.0 |

The default costs nothing measurable, and gains 13 points on poor links. I had expected whitened
updates to suffer, since they are large along weak input directions and the rounding noise is
isotropic. They do not.

## Error feedback
The residual was added to the next round's starting point, so it needed no third copy of the model. It
gains nothing measurable here. We first kept it, because it also carried over the steps after the
last checkpoint of a starved trainer. But the learner had to guess from version numbers whether its
update was counted, and after a rollback it added a discarded update's residual to the restored
weights. We deleted it, and with it the trainer's read of the agent's outbox.

## Not done
Zstandard is inefficient near 2 bits, where it spends bytes on accidental matches: the error at 2 bits
is 47% of a Gaussian vector's norm, where an ideal coder of the same quantiser has 30%. It also needs
several attempts to meet the size, about 7 ms in all. Low-rank and sparse codes were not tried, since
the budget is met.

## Fewer bits
Early commits can double the rate of rounds, so both directions now get 1.5 bits: 93 kB each for the
perceptron. The rounding error of a real update goes from 14% of its norm to 28%, where a Gaussian
vector's goes from 27% to 81%. The drifted error rose by 0.0 to 0.2 point, and by 0.2 with 1 bit up.
A tensor whose elements all have a similar magnitude is rounded to zero. Local Adam in place of the whitened
optimiser had 0.6 point more bad answers than with the old bits, on four seeds that ranged from -0.8 to 1.9.

Rank 48 lost nothing in either direction, and rank 16 lost 0.4. Either would be smaller still, but
release 0.2.0 could not read it.

Small tensors used to get 8 bits whatever the budget. In the residual net they took most of it, and
left an error of 24% in an update of 10 kB. They now get three bits more than the others, and a whole
model may always take 64 kB, which leaves 2%.
