# A drift's first update was often zeros

**Found by** a developer (a model), in the manifests of `uneven_surges` on real boxes.

**Symptom.** In the first early round, 8 of 15 drifted boxes had alarmed and trained, yet uploaded zeros, with the note `no_change`. With 0.5.0, 7 of 15 updates also missed the variant.
In one simulation only one box of a drift had a step, so the round repaired no other.

**Cause.** A box with no wrong answer uploads zeros, and it looked only at the labels that the update uses up. While a drift's epochs last, those are the oldest few, and the rest wait for the next round.
The oldest were often right answers of another task, from before the drift.

**Fix.** The box looks at every label that its steps drew. Also using up at least half of the labels gained nothing, and was dropped.

**Test.** `test_first_steps_of_a_drift_count_after_right_answers_of_another_task`. [The gain](first-steps-of-a-drift.md#each-changes-gain) is 0 to 0.6 point of bad answers.
