# The round after a variant's founding ignored the cohort's size

**Found by.** An independent test of the rounds (a model).

**Symptom.** With a cohort of 8 and 40 real boxes, three early rounds counted 11, 29 and 9 updates. With 6,000 boxes, the second counted 1,018 in place of 300.

**Cause.** The new variant's boxes were a new group, which has no threshold until the leader has counted it. A box then needed one report to be counted and another to hear the result, 10 s apart, in a round of 13 s.
Its extra reports also came from a token bucket that its alarm had just emptied.

**Fix.** A box reports at its next tick when its group or its invitation changes, with no token. A gateway pushes a threshold that has changed by a quarter, only to the boxes whose invitation it can change.
The same run then counted 6, 5 and 9.

**Not built.** A provisional threshold from the founders' group would save the first 2.5 s of needless training. But founders can split into a large variant and a small one, and the small one must be invited whole.

**Tests.** `test_round_after_a_variants_founding_keeps_the_cohorts_size`, `test_new_threshold_is_pushed_only_to_the_boxes_that_it_affects`
