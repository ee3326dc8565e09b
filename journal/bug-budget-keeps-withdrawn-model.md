# A box with a monthly budget served a withdrawn model for days

**Found by.** An independent test of the limits (a model). The third cause was found by reading the code for the fix.

**Symptom.** 36 s after `rollout abort` or `rollback`, a box with `monthly_bytes_max` still answered with the bad model (17 and 27% right), and showed as `silent`.
With ResNet-18 and 100 MB a month that would last 16 days.

**Cause.** There were three.

1. The good model's base file was deleted with the last file that named it: two to seven versions after the publish.
2. The budget delayed its download, and every retry, like that of a published model. A pointer did not tell a rollback from a publish.
3. A box that was ahead of its budget, as after the exempt download at boot, sent no report. So it heard of no withdrawal.

**Fix.** An unused base is deleted only when another is stored, or a write fails. A pointer has `rollback_version`, and the budget does not apply while
`ModelPlanner.is_replacement_urgent` holds: after a rollback, a restore, or the removal of the box's canary or variant. A box that cannot afford a report still spends
a tenth of what accrues on reports, within the month's total, and then downloads only such a replacement.

Exempting every version that a command replaced would need no new field, but then no publish would wait for the budget.

**Cost.** A box keeps two base files, which was its peak before. A withdrawal can take it past the month's limit, by one model.

**What remains.** A box that has used the whole month's bytes sends nothing, and so hears of nothing. A replica before 0.8.0 drops `rollback_version`, so
beside one a rollback to a base that the box lacks still waits for the budget.

A box that cannot write to its disk has [an entry of its own](bug-full-disk-keeps-withdrawn-model.md).

**Test.** `test_budget_does_not_delay_the_base_that_replaces_a_withdrawn_model` and `test_previous_base_outlasts_the_files_that_name_it` in tests/box/agent/test_base_files.py,
and the two tests `test_box_that_is_ahead_of_its_budget_*` in the same directory.
