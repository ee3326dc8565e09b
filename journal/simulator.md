# The simulator

## The problem

Tuning needs hundreds of runs, and a run must use the product's code. `stadium_exit` at 1,000 boxes
has 72 million requests. One event queue for the fleet, with a forward pass per batch, would spend
most of its time on work that does not depend on what is being tuned.

## What we did

The first and third choices held only until variants made serving depend on training.
[box-state-machines.md](box-state-machines.md) has what replaced them.

| choice | why it is valid | what it saves |
| --- | --- | --- |
| Compute each box's serving trace first, and cache it | P5: no admission decision depends on training or on the model | The scheduler's share of every later run on that workload |
| Predict each pool row once per version | A request is an index into a pool | 95% of requests need no forward pass of their own |
| Three parallel steps per round, and no global event queue | Reports depend only on versions committed earlier, so the controller can run over a whole round before any box trains | Three synchronisations per round |
| Metrics without a history | Tuning needs only counts | Writing and checking every request |

With a cached trace, `frozen` at 48 boxes takes 3 s on 4 cores. In a profile of `lazy-fedavg`, 56%
of the time was the learner's steps and 16% forward passes, nearly all in BLAS. The simulator's own
loop is no longer worth optimising; the remaining lever is the box count, so we explored at 60 boxes
and confirmed at 100.

Early commits break the third assumption, because the controller can move a round's end. The rule
gives a quarter of a period of notice, so with that switch on, a round is served in intervals of that
length and trained once its end is final.

## A second profile

`stadium_exit` with 7 to 10 boxes, sampled with py-spy on one Xeon core, in per cent of the run:

| part | `dpp`, perceptron | `fedavg-adam`, perceptron | `dpp`, convnet |
| --- | --- | --- | --- |
| Training steps | 27 | 55 | 49, of which 15 copy the module |
| The serving core | 19 | 13 | 12 |
| Answers | 12 | 6 | 7 |
| Signatures | 9 | - | 6 |
| Closing rounds | 5 | 2 | 4 |

The profile is flat, and most of it is the product's code, so no large gain was to be had.

| change | the first run, in seconds | same metrics, byte for byte |
| --- | --- | --- |
| none, under the profiler | 48.8 | |
| **Look up the stable model's answers for clean cameras, and drop two `np.isin` a tick** | 40.6 | yes |
| Also huge pages and no trimming in malloc | 40.1 | yes |
| Also the serving core compiled by mypyc | 36.4 | yes |

The profiler's own cost is part of the first gain. The last row does not pay for a build step in the
project. `frozen` and `oracle` no longer compute signatures, which they never used. Adam in
cache-sized blocks gained at most 11% of its own time, and was left alone.

## Determinism

Three things could depend on the worker count, and each is fixed by the scenario instead: the order
of float sums (at most 64 shards, added in order), the shape of prediction batches (fixed blocks of
512 rows), and random streams (one per box and purpose). A test compares the result files byte for
byte with one and three workers.

## Rejected

- A closed-form model of leftover compute. It would have been a copy of the scheduler, which changed
  several times while we were tuning.
- Storing arrivals with the trace. Generating them again costs about 3% of a run, and storing them
  would more than triple the cache.
- Simulating the loss of a majority of coordinators. Its outcome depends on rejoin and recovery,
  which only the real code shows, so it is an error.

## Agreement with the real cluster

`stadium_exit` at 200 boxes, seed 101, with the final learning defaults. The real runs used
`serving.shared_host` and the simulated ones did not; on seed 1 it moved the result by 0.3-0.4.

| Policy | Real | Simulated |
| --- | --- | --- |
| `dpp` | 22.00% | 22.01% |
| `lazy-fedavg` | 30.85% | 30.31% |
| `lazy-fedavg` with the validation gate, which skipped 5 of 8 real rounds | 39.57% | 38.79% |

With 12 boxes and 40 s rounds, the task weights and each box's training time agreed closely, but the
bad-answer rates were 40.3% and 43.8%. Nearly all of the difference was the first model after the
drift (47% against 62% error), averaged from four surging boxes with 13 s of labels each. We take
that for sampling noise and did not repeat it.
