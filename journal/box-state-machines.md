# One agent and one trainer for the real and the simulated box

## The problem

The simulator ran the product's arithmetic and its own copy of the control flow. A review found the
copies apart in six places: the upload started 1.2 s earlier, a flood's lead was a maximum and not a
sum, pacing used another size, the grace ignored short rounds, the controller stepped four times less
often, and a restarted trainer kept its learner. The last one hid a real fault: a rebooted box claimed
its whole label log again. Variants would have had to be written twice as well.

## Options

| Option | Result |
| --- | --- |
| Run the real asyncio agent on a virtual event loop | Not built. It needs a fake HTTP client and disk thread per box, and a task switch per event |
| Keep the copy, and add a test of agreement | Not built. A small scenario cannot reach the paths that had drifted |
| **State machines that take events and the time, and return effects** | `RoundMachine`, `ModelPlanner` and `TrainerCore`. Their tests are scripts of calls with no sleep |

Faulty updates left the uploader at the same time. The harness alters a checkpoint before the agent
sees it, and supplies a client that delays and repeats uploads. One class, `UpdateFaults`, does this
for real and simulated boxes. A flood's update is now the quantised one expanded to float32, which has
the same size on the wire as before.

## Lock step

The simulator used to serve a whole round, run the controller, and then train. That is valid only
while serving does not depend on training. A switch of variant breaks it, and so does batching that
follows the error rate. Each box is now an event loop, and all boxes meet the controller every two
ticks (5 s).

- Answers are still computed for 10 s of arrivals at once, and again after a swap.
- The checkpoints at 40% and 80% are skipped for a box that has no fault and no limited link.
- The trainer polls the product's metered device, where it had a closed formula.

`stadium_exit`, 20 boxes, seed 1, three workers on shared cores, one run each:

| | `dpp`, single model | `lazy-fedavg` | `frozen` |
| --- | --- | --- | --- |
| Before: bad answers, seconds | 19.2%, 9.5 | 23.8%, 16.9 | 45.7%, 4.7 |
| After | 18.7%, 14.8 | 22.8%, 18.4 | 45.7%, not comparable (empty cache) |

The close of a round changed between these runs, and tests shared the cores during the second, so the
table shows only that nothing broke. In a profile of `dpp` with variants, 40% of a worker's time is
steps and trials, 16% is answers, and 8% is adding labels to the learner.

At 1,000 boxes `stadium_exit` now takes 533 s on 8 cores, where the first release's documentation gave
230 s. The runs are not alike: version 1 takes 31 s to train, the learner has changed, and the machine
is another. The workers were busy for 70% of the time. The rest is the serial work of training version 1, the
closes and the results, and waiting for the slowest worker in each interval.

## Agreement

Six boxes, three rounds of 4 s, a drift on three boxes and an overload on one; 10,967 requests:

| | Wrong | Refused | Boxes on the new variant |
| --- | --- | --- | --- |
| Simulated | 807 | 1,743 | 0, 1, 2 |
| Real | 774 | 1,809 | 0, 1, 2 |

A first scenario, without the overload, had 864 against 766 to 771 wrong answers in three real runs.
The simulated learner had another seed than the real one, and so drew other batches. They now share it.

With 40 boxes, seed 11 and the full 960 s, the bad-answer rates were 19.95% simulated and 20.31% real on
`stadium_exit`, and 19.19% and 19.15% on `two_drifts`. Each variant had the same number of updates in
every round. The real boxes refused about twice as many requests, 0.09% against 0.05%.

A scenario with fewer labels and 250 requests/s was useless as a test. With 4 s rounds, whether a box
completed its first step depended on milliseconds, and the two founded different variants.

## The trainer's stop

The trainer stopped a fixed 1.2 s before the upload. A step and an encoding of a large model take
longer, so the agent would always have sent the 80% checkpoint. The lead is now 1.5 times the slowest of
the last three delays, and a missed checkpoint counts double. It is limited to an eighth of the round,
below the fifth that the fallback loses. We tested this on the state machine, and did not measure its
gain in accuracy.
