# After a restore, revoking an undeployed box no longer makes a fleet small (open)

**Found by.** An independent test of [the fix for revoked boxes](bug-revoked-box-without-a-report.md) (a model).

**Symptom.** Two of three enrolled boxes were deployed. After a restore and the third's revocation, every round was skipped with
`too_few_contributors` (2 of 2 runs).

**Cause.** A regression of that fix. A restore can lose a box's reports, so a box that is revoked after it is assumed to have reported.
No command clears that.

**No fix is possible.** If the box first ran after the backup, the backup, the directory and the commands are the same as if it
never ran, and `test_revoked_box_counts_if_a_restore_lost_its_report` requires that it counts. Only the operator knows which
happened. An option of `revoke` to state that was written and removed, since it is a feature and leaves the default as it is.
Revoke such boxes before the backup, or set `variants.shares_small_steps`.

**Test.** `test_plain_revoke_of_an_undeployed_box_after_a_restore_resumes_steps` is expected to fail.
