# The trainer's CPU time

All measurements are a model's, on three cores of a shared virtual machine, with under 0.7% withheld: `dense_host.py --scenario benchmarks/serving/uneven_surges.toml --boxes 60 --seed 7`.
The boxes are real, with the metered device and the perceptron of 2 MB. Each figure is one run, and other parts of the box changed between them.

| Build | Trainer, µs an answer | Device time in training, s |
| --- | --- | --- |
| 0.5.0 | 32.3 | 194 |
| 0.6.0 | 51.1 | 193 |
| Now | 31.8 | 189 |

**The regression is gone, but the trainer is no cheaper than in 0.5.0.**

## The cause

A sampling profile in each trainer put a third of the time in `get_progress`. To shorten an update for its class mix, it computed `base + (parameters - base) * fraction` after every step, for the snapshot:
four arrays of the model's size, on new pages. We had suspected the drawing of labels, the class prior's arithmetic and a log thread. The first two took about 2% each, and the profile could not see the thread.

## Changes

| Change | Its gain, with the profiler on |
| --- | --- |
| The snapshot carries the fraction, and the agent applies it if it recovers the update. A round with no step copies no weights | From 54.7 to 37.6 µs. The fraction had been 31% of the profile, and the copies 2% |
| The agent's and the label log's changes: fewer jobs, no second copy of an unchanged model, cheaper records | To 32.5 µs |
| An update is amplified in place, in its tensor's own layout | From 5.2 to 1.3 ms for the first layer, in isolation; 2.5% of the profile before |
| A trainer with no work reads up to 16 flushes of labels together, and sets of positions use a binary search | Not separable from the noise here, where 21 of 60 boxes train throughout. It should grow with the share of uninvited boxes, which was not measured |

## What remains

A step must read the weights for the forward pass, and read and write them for the update: 6 MB, or about 0.6 ms from the last-level cache. With its plan and snapshot it takes about 2.7 ms, by an estimate of 4,200 steps.
The profile before the last two changes:

| Part | Share |
| --- | --- |
| The gradient and the update, of which the products with the weights are 11 points and the whitening's refresh 7 | 33% |
| Reading, filtering and storing labels | 20% |
| The snapshot after each step: half its copy, half its list of used labels | 13% |
| Planning a step, and a round's first copy of the weights | 11% |
| Starting a round, and loading its model | 9% |
| Encoding the update | 6% |

Most of it is hundreds of small array calls on cold caches, since a step follows a sleep. These were not built:

| Option | Why not |
| --- | --- |
| A snapshot only every eighth of the steps; about 6% | A starved trainer would lose finished steps |
| Training in the shared snapshot itself; about 7% | A trainer that stops in a step would leave a mixture of two |
| Several steps in one wake-up | It only changes the metered device, and lets a step see labels from after its start |
| One fsync less for a stored update, of 10 ms in all at the median | A crash could leave the two copies of its label range different |
| Opening the upload's connection before the stop; two round trips | It gained nothing with emulated boxes |

The time from a box's last step to its upload was not shortened. Here it stores an update in 10 ms and uploads it in 52 ms, at the median. The rest is the planned margin.
