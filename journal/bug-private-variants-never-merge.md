# Private variants of one drift never merge (open)

**Found by** the measurements of [the rules of variants](variant-rules.md) (a model).

**Symptom and cause.** Two pairs of boxes that meet one drift at different times train apart for as long as it lasts. No rule joins them.

**Constraint.** A merged variant cannot start from a private one, or from the mean of two: one pair could subtract its own weights, and
get the other's steps. It must start from a public model.

**Failed attempt.** `route_updates` grouped the sketches of all private variants' contributors, and three or more that agreed founded a
variant from the stable model. That passes the test below. We then ran real learners on the small test model with noisy inputs: two
pairs, two rounds apart, for eight rounds of each of five drifts.

- In three runs all four boxes merged, and the first box's error rose from 21–29% to 68–77% for a round. The updates are steps from the
  private weights, and do not teach the stable model the drift.
- In one run only three merged, and in one none did. Without the test of agreement all five merged, each with such a rise.
- After the eighth round the error was at most 2 points lower than with no merge.

The change was dropped. Adding one shared step to each of the private variants is untried; a manifest counts an update in one variant only.

**Test.** `test_four_boxes_with_one_drift_on_two_private_variants_share_a_step` is expected to fail.
