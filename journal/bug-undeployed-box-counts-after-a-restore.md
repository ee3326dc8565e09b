# After a restore, revoking an undeployed box no longer makes a fleet small (open)

**Found by.** An independent test of [the fix for revoked boxes](bug-revoked-box-without-a-report.md) (a model).

**Symptom.** Two of three enrolled boxes were deployed. After a restore and the third's revocation, every round was skipped with
`too_few_contributors` (2 of 2 runs).

**Cause.** A regression of that fix. A restore can lose a box's reports, so a box that is revoked after it is assumed to have reported.
No command clears that.

**Not fixed.** Without the assumption, a box that did report could derive another's step, which is worse. A command that declares
a box undeployed has not been tried. Revoke such boxes before the backup, or set `variants.shares_small_steps`.

**Test.** `test_undeployed_box_that_is_revoked_after_a_restore_does_not_count` is expected to fail.
