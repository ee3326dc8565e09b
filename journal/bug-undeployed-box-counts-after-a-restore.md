# After a restore, revoking an undeployed box no longer makes a fleet small

**Found by.** An independent test of [the fix for revoked boxes](bug-revoked-box-without-a-report.md) (a model).

**Symptom.** Two of three enrolled boxes were deployed. After a restore and the third's revocation, every round was skipped with
`too_few_contributors` (2 of 2 runs).

**Cause.** A regression of that fix. A restore can lose a box's reports, so a box that is revoked after it is assumed to have reported.
No command cleared that.

**Fix.** `revoke --undeployed` withdraws the assumption, also for a box that is already revoked. The entry now tells an assumed report
from a recorded one, which no command clears.

**A plain `revoke` still does not help, and cannot.** If the box first ran after the backup, the backup, the directory and the commands
are the same as if it never ran, and `test_revoked_box_counts_if_a_restore_lost_its_report` requires that it counts. Only the operator
knows which happened.

**Cost.** One more option. A false statement turns the rule of three off for the two boxes that remain.

**Test.** `test_undeployed_box_that_is_revoked_after_a_restore_does_not_count`, which now passes the option, and
`test_box_with_a_recorded_report_cannot_be_declared_undeployed`.
