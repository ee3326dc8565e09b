# A commit during a backup made it fail

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** On a slow link, `backup` exited with `no reachable replica has an intact copy`, although nothing
was damaged.

**Cause.** Each commit prunes an old version, and the backup needed every blob of the index that it had read
first.

**Fix.** After a failed download the client reads the index again. It omits an old version that the fleet no
longer stores. If a loose manifest was packed, or the gate's data replaced, it continues with the new index and
keeps what it has saved. Always following the newest index was rejected: that never ends on a link that is
slower than the commits. Pinning blobs would need a lease on every replica, and would not work against 0.3.0.

**Cost.** A backup may lack a version that was pruned while it ran, and may hold blobs that its index does not
name.

**Test.** `tests/coordinator/test_backup.py`: `test_backup_succeeds_while_commits_prune_its_files`.
