# A rolling restart split a variant of three boxes

**Found by.** An independent test of [the fix for a short absence](bug-short-absence-splits-variant.md) (a model).

**Symptom.** Each of three boxes in turn was stopped over one round's end, and they ended on two private variants (2 of 2 runs). So they did
when one box missed one round after two idle ones (2 of 2), a case that 0.3.0 passes. The effect on accuracy was not measured.

**Cause.** A regression of the fix for [a variant's last boxes](bug-last-boxes-of-a-variant.md). `_fork_stalled_group` counted every round since
the last step, including those with no update and those in which another box was absent.

**Fix.** The closer remembers the base versions of each box's last two updates that were rejected as `too_few_contributors`. A stall
now also needs a contributor with two such updates since the variant's last step. With separate processes, both cases end on the shared
variant, and the last two boxes still fork at the third close after one has left (one run each).

**Cost.** The record is in the closer's memory, so a restart or a change of closer can cost the last boxes two more updates. A box that
uploads rarely, or returns alone to a variant that its boxes left together, loses two updates before its fork.

**Still open.** A box that misses three rounds cannot be distinguished from one that has left, and a longer wait would cost the last boxes
more updates. Shorter absences still split the variant if they cause a third rejection of one box with no step in between.

**Tests.** `test_a_variant_forks_only_at_a_box_s_third_update_with_no_step`.
`test_absence_of_three_rounds_does_not_split_a_variant_of_three_boxes` is expected to fail.
