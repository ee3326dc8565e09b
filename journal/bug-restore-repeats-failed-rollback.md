# A restore repeated a rollback that was known to have failed

**Found by.** An independent test of the fixes to withdrawals (a model).

**Symptom.** `rollback 1` was interrupted before it reached a replica. A later restore gave the fleet version 1 in place of the backup's good model, although `status` had since shown no rollback.
In a fleet that an earlier release had bootstrapped, it did so even after a successful `rollback 2`, which it overrode.

**Cause.** Only `backup` could expire an intent. And a higher revision resolves an intent only if the fleet has an id, since an older replica may have run the command without listing it.

**Fix.** A withdrawal, `freeze` or `resume` that takes effect removes every intent with its own revision, since only one command can have that revision. `status` expires an intent as `backup` does,
if a replica of this release is ready and has no fault.

**What remains.** An intent that its own directory has not disproved is applied, with a warning, also to a much later backup from another directory. Comparing their dates would trust two clocks.

**Test.** `test_restore_repeats_no_withdrawal_that_is_known_to_have_failed` and the two tests after it.
