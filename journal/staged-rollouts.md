# Staged rollouts: the box is the unit of evidence

## The problem

In a trial of 0.4.0 (one run, by a model), a canary had 67.9% errors against 18.7% for three rounds.
`status` printed both figures, and nothing warned or acted. A canary could be chosen only by tag.

A rollout must withdraw such a model within two rounds, and almost never an equally good one. The
second is the hard part: a first stage has one to sixty boxes, and boxes differ more than models do.

## The state

| Option | Outcome |
| --- | --- |
| Tag each member | Not built. 5,000 writes for 10% of 50,000 boxes, and not atomic |
| A new version for each stage | Not built. Each stage would skip a round |
| A hash below the stage's share | Not built. 1% of four boxes is empty in 96% of rollouts |
| **A salt and a rank's hash, in the head** | A few hundred bytes, and one swap a stage. A gateway hashes the box's id for each directive |

The rank is over all known boxes. Over the reporting ones, a stage that began with three buses awake
would cover a quarter of the morning's fleet. If no member reports, one reporting box is added.

Boxes see an ordinary canary, so those of 0.4.0 take part (`tests/compatibility/test_previous_boxes.py`).
The leader runs the operator's own commands, with the command count as the precondition. So a deposed
leader, or a race with the operator, cannot advance twice.

The evidence is not committed. Every replica has it from the reports, so a leader's crash loses none.
A restart of all replicas repeats the stage. For that reason `MirabelModelWorse` still loses its
baseline in such a restart.

## The simulation

`python -m benchmarks.rounds.rollouts` drives the product's members and verdicts with emulated boxes,
in 120 s rounds. Errors average 19%, and differ between boxes by about 5 points. Loads are lognormal,
with a median of 30% of capacity. A quarter of the runs each have:

- no disturbance;
- a sixfold surge on 30% of the boxes;
- a drift of 40 points on 30%, which four in five of their cameras report;
- one box with wrong labels and a tenth of the capacity.

A disturbance begins up to one round before the rollout or two rounds into it; the faulty box is
faulty from the start in half of its runs. Constants were tuned on seeds 0 to 39, and these figures are
from seeds 1000 to 1099. The last two changes under "Wrong guesses" came after a first run on those seeds.

## The rule

Of 400 runs, with 240 labels a round on a median box. Pairs are for 4 and for 300 boxes.

| `--rule` | Equal model withdrawn | +49 points withdrawn in two rounds | +15 points withdrawn, 300 boxes | +15 points completed, 4 boxes |
| --- | --- | --- | --- | --- |
| `pooled`: a z-test on all labels and requests | 117, 157 | 389, 400 | 399 | 79 |
| `no_conditions`: without matching by load and camera state | 28, 0 | 388, 368 | 261 | 8 |
| `no_history`: without each box's earlier rate, and with random members | 6, 0 | 358, 391 | 10 | 4 |
| **`product`** | **6, 0** | **391, 400** | 230 | 4 |

The pooled test treats 10,000 requests of one busy box as 10,000 observations, so it finds every
difference between boxes. The product estimates that spread from the boxes outside, and leaves out each
side's worst box. It pays with sensitivity: a modestly worse model often waits at its first stage,
where `status` shows its figures.

## The product's outcomes

Withdrawn at the first stage within two rounds / withdrawn later / waiting after four rounds / completed.

| Canary | 4 boxes, all labelled | 300, all labelled | 300, a tenth labelled | 6,000, two labels a round each |
| --- | --- | --- | --- | --- |
| Equal | 4 / 2 / 94 / 300 | 0 / 0 / 2 / 398 | 2 / 0 / 10 / 388 | 0 / 0 / 1 / 79 |
| +49 points | 391 / 0 / 9 / 0 | 400 / 0 / 0 / 0 | 397 / 0 / 3 / 0 | 80 / 0 / 0 / 0 |
| +15 points | 19 / 19 / 358 / 4 | 141 / 89 / 170 / 0 | 34 / 33 / 333 / 0 | 38 / 41 / 1 / 0 |
| A fifth of the capacity | 217 / 4 / 126 / 53 | 265 / 12 / 123 / 0 | 293 / 11 / 96 / 0 | 80 / 0 / 0 / 0 |
| Does not load | 400 / 0 / 0 / 0 | 400 / 0 / 0 / 0 | 400 / 0 / 0 / 0 | 80 / 0 / 0 / 0 |

In four boxes, 1% and 10% are the same box. The slow model completes there when that box is too
lightly loaded to refuse. [Later rules](bug-small-rollout-completes-bad-model.md) ended that. With a tenth of four boxes labelled, 385 of 400 equal models wait.

On four real boxes and three replicas with 10 s rounds, three runs each, the withdrawal came 7.2 to
7.7 s after `publish` for wrong answers, 6.3 to 7.4 s for a slow model, and 8.8 to 9.5 s for a failed load.

## Wrong guesses

- **Random members are enough.** With a tenth of 300 boxes labelled, 11 of 20 first stages had no
  verdict on +49 points. A rollout now tries up to 64 salts for healthy, labelled members: 0 of 40.
- **A box's earlier rate always helps.** A box with 90% wrong labels before and after passed a bad
  model. A box that was 30 points above the others is now no evidence.
- **The worst member can always be left out.** For refusals it is often the only loaded one: in 30 boxes,
  the slow model completed in 30 of 400 runs. It now keeps a stage from passing: 0 of 400.
- **Four standard errors suffice.** A real box reached the verdict on 100 requests, in 1.6 s, which one
  stall would also do. The verdict must now last for half a round. The simulation has no stalls, so it
  shows only the cost: +15 points in 300 boxes is withdrawn within two rounds in 141 runs, not 219.
- **A rare task needs 30 labels to stop a stage.** On six real boxes, a model with 98% errors on such a task
  completed after 10 s, with five of five labels wrong. Fewer labels now stop it if they are two standard
  errors above the stable model's rate. The simulation has one task, so its figures do not change.
- **The worst member is kept until the others have 30 labels.** With few labels, that is just when the first verdict
  comes: one faulty box of three withdrew an equal model in two of three real runs. It is now left out if the
  others have a third of the labels: none of three. The figures above for the product's rule and its two ablations did not change.
- **The command count guards the dashboard's button.** It was read after the confirmation. If the stage advanced
  while the question was open, an operator who confirmed 50% promoted the model. The request now names its stage.

Not built: returning a lone member to the stable model, to see whether it recovers. It would separate
a new fault of that box from a bad model, but needs a second set of labels within the two rounds.

## Costs

On a shared Xeon host, in CPU time. A replica takes 3.3 µs for a report, against 2.2 µs without the
evidence. The table has 180 bytes a box with three tasks. While a canary exists, a comparison runs
every 5 s on the event loop: 17 ms at 6,000 boxes and 42 ms at 50,000. It took 150 ms before the boxes
outside were sampled.
