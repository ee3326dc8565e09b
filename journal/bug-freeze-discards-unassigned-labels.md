# Labels from before a freeze added no weight if the box first connected during it

**Found by.** An independent test of [the fix to such labels](bug-labels-before-first-directive.md) (a model).

**Symptom.** A box booted with its link down and accepted 40 labels. The link returned between `freeze` and `resume`, and none
of them counted (2 of 2 runs). The same followed a freeze of over one period. Conversely, up to 15 labels from a freeze's end counted.

**Cause.** `create_label_assignment` took the round of the first directive, which is 0 in a freeze, and its age limit did not
add the freezes' durations.

**Fix.** A directive also lists the current freeze. Labels from before it get the round of the box's next update. Frozen time
counts in neither a label's age nor the two periods for which a replica lists freezes. On a real fleet, both cases counted 40 of 40.

**Cost.** One more pair of numbers in a frozen directive.

**What remains.** The replica [must have seen the freeze start](bug-labels-before-first-directive.md). `assign_label_rounds` still
dates labels by their flush, which can follow a freeze's end. No fix for that has been tried.

**Test.** `test_labels_from_before_a_freeze_count_if_the_box_connects_in_it` and `test_frozen_time_does_not_count_in_the_age_of_a_label`.
`test_labels_from_before_a_freeze_count_with_a_replica_of_0_3_0` is expected to fail.
