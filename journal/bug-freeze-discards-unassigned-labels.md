# Labels from before a freeze add no weight if the box first connects during it (open)

**Found by.** An independent test of [the fix to such labels](bug-labels-before-first-directive.md) (a model).

**Symptom.** A box booted with its link down and accepted 40 labels. The link returned between `freeze` and `resume`, and none
of them counted (2 of 2 runs). The same followed a freeze of over one period. Conversely, up to 15 labels from a freeze's end counted.

**Cause.** `create_label_assignment` takes the round of the first directive, which is 0 in a freeze, and its age limit does not
add the freezes' durations. `assign_label_rounds` dates labels by their flush, which can follow a freeze's end.

**Not fixed.** No fix has been tried.

**Test.** `test_labels_from_before_a_freeze_count_if_the_box_connects_in_it` is expected to fail.
