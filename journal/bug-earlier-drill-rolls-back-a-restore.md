# A restore repeated the rollback of an earlier drill

**Found by.** An independent test of restores (a model).

**Symptom.** Two drills used one copy of the fleet's directory, and the first ran `rollback 1`. A restore with `--records-from` that copy then gave the real fleet
version 1's models, although its backup was newer than both drills.

**Cause.** The import took every record from before the directory's last restore for one of the real fleet.

**Fix.** `restore` records its first version in `operator/restores/`. A rollback, or the end of a canary, belongs to the last restore up to its version, and is skipped
if that restore was a drill.

**What remains.** Only a later backup, or a later command that changes a box, shows that a restore was a drill. So the manual still says never to name a drill's directory.

**Test.** `test_restore_repeats_no_withdrawal_of_an_earlier_drill`.
