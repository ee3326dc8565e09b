# Bounding one box's influence on a variant

## The problem

A variant's step need only be finite. In a test with fixed honest updates, one box took a variant from 100% right
to 22% in ten rounds. Honest boxes that really train push back, so we measured it again in the simulator, with
four boxes on one drift. Wrong labels cost the others nothing: that box alarms and is isolated. An update that
favours one class took them from 15% wrong to 66%. Random noise of ten times the norm cost nothing in a surge.

## Options

| Option | Result |
| --- | --- |
| A gate on other boxes' labels before the commit | Not built. It adds a download, a trial and a report to a first round of 6 s. By a model's calculation, 64 labels detect about 10 points, and the damage averaged 8 a round |
| Clip to the median norm | 35% right in place of 22%, in the test with fixed updates (a model's measurement) |
| Find the box whose update the others undo | We expected a clearly negative cosine with their next updates. It was -0.24 for a reversed update, but 0.01 and -0.02 for two biased ones, and honest boxes reach -0.10. Same-round cosines were no better. Rejected |
| Return by reported error alone | Not built. Boxes would serve a harmed model for a whole round, and a drift that deepens looks the same |
| The checkpoint as an ordinary variant | [Built](alternatives/variant_checkpoints.patch) on 0381afe7, and then deleted. It repaired harm and did not prevent it |
| Clip each tensor's norm, or each coordinate | Not built. Within any such bound, an update can still point where the outputs are most sensitive |
| **Compare the updates by their effect on the logits** | Chosen |

## Effects, not norms

We applied each update of simulated rounds to its parent, and measured the change of the logits on 128 frames. For its weight, an honest
update had at most 1.9 times the median effect, in 40 steps of two to four boxes. One that favours a class, at an honest norm, had 7 to 12 times.

The close therefore sums a variant's updates in five shards, and runs each on the probes. That takes six small passes for any number of boxes. Half of the probes are
distorted, since a box could otherwise aim at its drift's frames alone. Above 40 boxes a hash chooses the shard, so running sums still work.

| Rule | Why |
| --- | --- |
| Over twice the median effect, the weight falls with the cube of the excess | A clipped update would keep twice an honest influence in every round. It needs an excess for its norm too, so a box with many more labels is not taken for it |
| Clip to 1.5 times the largest other effect | A bias hidden in an honest update cost 3.3 points in a surge and 6.9 without. A reversed founder of three left 64 and 39% wrong in the small model's first rounds |
| Clip to 0.1 to 1.9 times that, by its cosine with the others | The reversed founder left 11 and 1%. But four healthy boxes with few labels erred 25.2% for 24.2% (means of six seeds): boxes with different class mixes oppose each other, and that is what balances the average |
| **The same, but never below the median effect for its weight** | The healthy boxes erred 24.2%, as with no bound. Single runs differ by about a point |

On seed 21, which none of this used, the other boxes erred 13.6 to 15.1% under five attacks, and 13.9% with none. Checkpoints had left 15.1 to 17.6%, and 14.1% with none.
With few labels more remains: on seed 1 a hidden bias cost 3 points, and an update multiplied by -1.5 cost 6. Such a box has only an honest box's effect, so it cancels one of three.
The passes took 0.6 to 0.8 s of one busy core for ResNet-18 at 96 px. We did not try an attack that is optimised against the probes.

## The checkpoints that this replaced

A box already tries other variants at an alarm, and larger ones every 30 s, by a paired test. So a checkpoint with a spare
number needs no new rule, message or file on a box, and its next update is its vote. A box leaves a badly harmed
model within seconds. The close then puts the checkpoint under the variant's own number, so a camera that
joined with no label follows.

A return reveals nothing new. It is an earlier model, unchanged or plus a step of three boxes. Subtracting only the
suspect's update would have revealed that update.

### What failed on the way

- **The first box on the checkpoint was isolated at once**, by the rule for a variant's last boxes, so no majority formed
  and four boxes ended on three private variants. It now waits two rounds. With that, ties returning, and checkpoints for
  private pairs, a half-honest biased update left 19.7% wrong in place of 25.3% (seed 1).
- **A return alone does not end the harm**, since a crafted box follows the others. With no suspect, the small model's error
  in eight rounds was 20, 41, 22, 58, 15, 50, 1 and 17%. So the checkpoint is hidden from an outlier from the start, which
  costs nothing unless a return follows.
- **The whole norm missed the original attack**, whose update is as long as an honest one but all in the heads. With the heads'
  norm as a second measure, those rounds were 20, 41, 4, 1, 1, 1, 1 and 2%.
- **A rollback could publish a private model.** A checkpoint belongs to the variant with its source's number only if that is older.
  A rollback renewed the `created_version` of a checkpoint whose private variant had been evicted, and its next return replaced
  the public variant with that number (shown on a real coordinator). A rollback now removes the mark from such a checkpoint.
- **Our first closed-loop test could not fail.** Boxes with no wrong answer send zeros, so the crafted box was alone and was
  rejected. The test's labels now have 5% noise.

### Their results

Simulator, perceptron, synthetic data. The design used seed 1. This is the three healthy boxes' error in the rounds after
the fault starts, without and with checkpoints (`benchmarks/policies/crafted_updates.py`):

| Fault | Seed 21 | Seed 22 |
| --- | --- | --- |
| None (with checkpoints) | 14.1 | 16.9 |
| `mislabel` | 14.1, 14.1 | |
| `biased` | 52.2, 16.0 | 75.2, 20.1 |
| `short_biased` | 40.2, 17.6 | 28.8, 19.1 |
| `reversed` | 19.2, 15.8 | |
| `short_reversed` | 16.3, 15.1 | |
| `biased`, no surge (27.2 with no fault) | 51.9, 28.6 | |

The worst round with checkpoints was 49% wrong, and its alarms ended it early.

Healthy fleets, bad answers in % without and with checkpoints. No run had a return, and each pair moved the same kB a round.
These ran before the heads' norm was added, which matters only to who is offered a checkpoint.

| Scenario | Boxes | Seed 21 | Seed 22 |
| --- | --- | --- | --- |
| `stadium_exit` | 20 | 18.90, 18.82 | 19.00, 19.00 |
| `storm` | 20 | 18.54, 18.54 | 16.82, 16.82 |
| `two_drifts` | 20 | 21.21, 21.21 | 25.42, 25.42 |
| `mislabelling` | 8 | 11.72, 11.72 | |

`dusk`, `moving_drift` and `ordinary_day` were equal too (seed 21, final code). In the first `stadium_exit` run, three
updates named the checkpoint; in the others, none did.

On real processes (three replicas, eight metered boxes, 30 s rounds), one of six drifted boxes reversed its updates from round 4.
Round 8 returned the variant, round 9 isolated that box, and P1 to P5 held. An earlier run with five drifted boxes returned in
round 10. Such harm is too small for an alarm, and a round of 30 s has only one routine trial.

### Why they went

- A box whose weight and norms look honest is no suspect, and can repeat its harm after each return. We measured that case
  before the heads' norm was added: 21% wrong with four boxes, and a rise from 13% to 19% with twelve. An update that is
  crafted for the backbone should do the same now.
- If such a box causes a return, a much busier honest box can be the suspect, and then learns alone.
- A box that crafts its updates from a variant's founding round harms the first checkpoint too. In the federation test with three or four
  boxes, the others then stayed over 25% wrong for 3 to 9 rounds, against 2 or 3 rounds over the limit for a later start.
- Checkpoints need spare numbers, and there are four in all.
- Nothing was measured with a model that trains scales, or with boxes of release 0.4.0.

## One faulty box of four

A box with wrong labels looks like a drift that no other box sees, so it ends up alone on a private
variant. A box that crafts its updates is bounded at each close, from a variant's first round on.
The updates are summed in five shards, and each shard is run on a few gate frames. One that changes the logits far more than the
others, or against them, loses weight (`learning/aggregation/influence.py`). The other three boxes' error after one of four
becomes faulty (simulator, perceptron, `benchmarks/policies/crafted_updates.py`, seed 21):

| The faulty box | Wrong |
| --- | --- |
| Is healthy | 13.9% |
| Favours one class at ten times its norm; at its norm, as a founder; hidden in an honest update | 13.6%; 15.1%; 14.9% |
| Multiplies its update by -10; by -1.5 | 14.3%; 14.6% |
