# A rolling restart splits a variant of three boxes (open)

**Found by.** An independent test of [the fix for a short absence](bug-short-absence-splits-variant.md) (a model).

**Symptom.** Each of three boxes in turn was stopped over one round's end, and they ended on two private variants (2 of 2 runs). So they did
when one box missed one round after two idle ones (2 of 2), a case that 0.3.0 passes. The effect on accuracy was not measured.

**Cause.** A regression of the fix for [a variant's last boxes](bug-last-boxes-of-a-variant.md). `_fork_stalled_group` counts every round since
the last step, including those with no update and those in which another box was absent.

**Not fixed.** No fix has been tried.

**Test.** `test_rolling_restart_does_not_split_a_variant_of_three_boxes` is expected to fail.
