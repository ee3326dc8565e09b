# A rollout's 1% stage reached 42% of the boxes

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** Two of 24 boxes had reported when `publish --stages 1%,10%,100%` ran. Once the rest started, ten served the untested model.

**Cause.** A stage was every box whose hash is at most that of its last known member. With two known boxes, that is a third of the range on average.
Rounding up, and adding a reporting box to a full stage, also exceeded the share.

**Fix.** A stage of up to 100 boxes lists its members' positions, so no later box is in it. A larger one has a range that ends at its share of all
positions, and lists the few members above that. The count is rounded down, to at least one box. The record's fields are unchanged, so a gateway of 0.5.0 agrees.

**Rejected.** Counting the boxes of `init` as known would not cover boxes that join.

**Cost.** 50% of three boxes is now one, not two. The record has up to about 150 numbers more.

**Test.** `test_no_stage_exceeds_its_share_of_a_growing_fleet`, `test_large_stage_has_a_short_record_and_admits_later_boxes_within_its_share`.
