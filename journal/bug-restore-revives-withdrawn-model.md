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

A rollout can withdraw itself with no directory learning of it. So a running rollout is restored with a stage of 0% before its saved one: it keeps its model and its
order of boxes, and has no member until `rollout advance`. That needs no new field, so a replica of an older release does the same. Holding it only until `resume` was
rejected, since every restore ends with that command.

**A second cause.** An independent check of clients' records (a model) found that a withdrawal whose reply was lost was undone, and that a rollback of an earlier fleet in the
same directory replaced a backup's models. Only a command that got a reply wrote a record, and it named nothing but version numbers.

Now the fleet keeps the record. Its head lists the last 32 rollbacks and the canaries' end, with a random id from its bootstrap. Every `FleetState` and backup has that list, and each command
that reads one copies it to the directory, under that id. A command writes an intent with its revision before it is sent. A later state with a higher revision resolves it, and
otherwise `restore` applies it to a backup that is not later.

Reading the manifests would need no new field, but could download weeks of them after each command. Dating the records would need clocks that agree, and a wrong one would
revive a model. Deleting them at a bootstrap would lose them if that bootstrap was a mistake.

**What remains.** A replica before 0.8.0 drops the list and the id, and the directory then has its own commands and intents, with no id. So has a fleet that such a release bootstrapped, though it gains the list.

After 40 rollbacks that no command saw, each to an earlier rollback's version, a restore served the backup's model. One `status` among them prevented it. The list is bounded because every heartbeat has the head.

The dashboard's rollback, and its withdrawal of a tag's canary, are lost if every replica's disk is lost before any such command has run. Take two histories that differ only in that click. The backup and the directories are equal,
and so is a box that was parked at the time. If that box connects first, the restored fleet has equal inputs in both, and must give it the backup's model in one of them. Boxes
that carried signed withdrawals could shorten the error, but not prevent it. A tag's canary could be dropped in both histories, but a restore is promised to keep it, and no command gives it back to its tag.

**Cost.** Two or three small files are written for each of the three commands. `restore` of 0.7.0 does not read the records that have an id. A sound rollout needs one command after a restore.

**Test.** tests/coordinator/api/test_restored_withdrawals.py.
