# On an ordinary day, learning was slightly worse than a frozen model (mostly fixed)

**Found by** the [evaluation of the policies](policy-evaluation.md) (a model).

**Symptom.** On `ordinary_day`, in which a tenth of the labels are wrong, a convolutional network had 0.16 to 0.49 point more bad answers than a frozen one. A perceptron had at most 0.07 more.

**Cause.** Every step on those labels loses a little. The gate allowed the stable model half a point below its reference on each task. It got there in three rounds and stayed, and the gate then refused many rounds.

**Fix.** `variants.stable_gate_tolerance` is 0, so a step that loses more than one row is shortened. As before, the shortest is refused only if a paired test confirms its loss.
That setting also decided whether a variant is harmless on its other tasks, which keeps its half point.

These are bad answers in per cent, with 8 simulated boxes and one run each. The runs of the middle column set 0.0001, which is the same for up to 2,000 rows, but also applied it to harmless variants.

| Scenario, model and seed | Half a point | One row | Frozen |
| --- | --- | --- | --- |
| `ordinary_day`, convolutional network on Fashion-MNIST, seed 1 | 17.51 | 17.35 | 17.27 |
| Seed 2 | 18.12 | 17.98 | 17.96 |
| Seed 3 | 19.16 | 18.82 | 18.77 |
| Seed 2, for 50 rounds in place of 10 | 18.32 | 17.92 | 17.83 |
| `mild_drift`, perceptron, seed 2 | 8.59 | 8.49 | |
| `dusk`, perceptron, seed 2 | 21.66 | 20.05 | |
| No event and no wrong label, a perceptron of 300 initial steps, seed 2 | 16.92 | 17.02 | 17.19 |

We expected the short steps only to delay the loss, but the long run keeps the gain. It also skipped 12 rounds, against 21. The difference at dusk may be that scenario's noise.

**Cost.** An undertrained version 1 improves more slowly: by 0.17 point in the last row, against 0.27. More closes run the gate's three passes in place of one. We did not time that.

**Open.** The remaining 0.02 to 0.09 point is one or two of the gate's rows.

**Test.** `test_a_step_that_loses_a_few_rows_in_2000_is_shortened`.
