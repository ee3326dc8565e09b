# A restore served a model that had been withdrawn after the backup

**Found by.** An independent test of the operator's tools (a model). The two other cases were found by reading the code for the fix.

**Symptom.** After `backup`, `rollout abort` and `restore`, the canary's boxes got the canary again. After `backup`, `rollback` and `restore`, every box got the model
that had been rolled back. And a canary that a restore rightly kept vanished at the first committed round, while its rollout stayed `running`.

**Cause.** The fleet's directory recorded credentials, tags and tasks for a restore, but no change of models. The third case: the restore built its table of variants
with the function of a rollback, which omits every canary that is not current, while the head still listed the canary.

**Fix.** `rollback` records its version and its target. It, `rollout abort` and `publish` record the version before which every canary has ended. `restore` follows the
rollbacks back to the newest saved ancestor of the fleet's last version, and removes an ended canary. It changes only its own copy of the backup, so replicas of an older
release seed the same state. The restored table keeps the canary that the head lists.

Dropping every canary at a restore would need no record, but a restore is promised to keep a running rollout.

**What remains.** The dashboard and a rollout that withdraws itself write to no directory, so nothing that survives the replicas' disks records them.

**Cost.** One or two small files are written for each of the three commands.

**Test.** tests/coordinator/api/test_restored_withdrawals.py.
