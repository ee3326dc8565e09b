# Adaptation between commits

## The problem
For the first minute of a drift, and until the first commit is downloaded, a box answers 60% wrong
while it receives a dozen labels a second. A prototype that replayed recorded runs showed that a class
prior and a residual head, fitted on the box, recover much of that. An answer then depends on more
than its version, so this is a switch, off by default, and the answer says when it was used.

## Where it runs
The prototype used the features that serving had computed, at no cost. In the product that would
mean either fitting in the server, where a request could wait for it, or sending features through the
label ring and log. So the trainer computes them again, at one unit a label, for at most 200 labels at
once and 2 a second after that. The correction is folded into a copy of the head tensors, so serving
does no extra arithmetic. The server compares one counter per batch, and makes a single attempt to
read new heads: a trainer that is stopped in the middle of a write costs nothing.

## The constants
The prototype's constants assumed that boxes have skewed class mixes. On a small problem with 45%
error and a new version every 48 labels, the gain in points was:

| Each row adds to the one above | Skewed mix | Equal mix | A skew that the model already knows |
| --- | --- | --- | --- |
| The prototype: prior precision 0.3, the counts at full strength | 15.1 | -5.6 | -1.7 |
| A fitted strength for the counts | 12.7 | -5.0 | -1.0 |
| Bias variance 0.1 in place of 1 | 13.4 | -4.9 | -0.9 |
| Prior precision 1 | 15.8 | -3.0 | -0.4 |
| Curvature 0.25 in place of 0.15 | 16.4 | -2.4 | -0.3 |

In the simulator (16 boxes, seed 1), precision 1 with bias variance 0.1 cost up to 0.7 point of bad
answers and spared the undrifted boxes 0.1 to 0.4. The defaults, 0.7 and 0.2, lie between. The fitted
strength gains little here. It stays because a model that was trained on a real imbalance would
otherwise count it twice, and answer a rare class even more rarely.

## Result
Before early commits, on `stadium_exit`, 40 boxes, seeds 101 to 103, off to on, in percent.

| Class mix of a box | Data | Bad answers | Drifted, before the first commit | After it | Undrifted boxes |
| --- | --- | --- | --- | --- | --- |
| Its own, fixed | synthetic | 15.9 to 11.9 | 60 to 38 | 24 to 16 | 6.9 to 6.3 |
| | Fashion-MNIST | 18.0 to 14.6 | 57 to 42 | 23 to 19 | 8.6 to 7.2 |
| New every 60 s | synthetic | 16.6 to 14.3 | 60 to 45 | 28 to 20 | 7.1 to 7.2 |
| | Fashion-MNIST | 17.4 to 15.6 | 59 to 48 | 23 to 20 | 8.8 to 8.7 |
| Equal | synthetic | 15.6 to 14.9 | 59 to 51 | 25 to 22 | 7.1 to 7.3 |
| | Fashion-MNIST | 16.9 to 16.6 | 57 to 51 | 21 to 20 | 8.8 to 8.9 |

It lowered the bad-answer rate on all 18 pairs of runs. With equal mixes only the residual head
contributes, under a point, and the undrifted boxes lose 0.1 to 0.2 to its noise. The smaller error
did not hide the drift from the detector: the error after the first commit is lower too. Any policy
can turn it on, so it is not part of any comparison between policies.
