# Two damaged databases were not rebuilt from a lagging intact one

**Found by.** The developers of earlier fixes (models).

**Symptom.** If the intact member's log ended before the others' snapshots, the fleet needed a backup and a restore.

**Cause.** etcd loads its log only from its newest snapshot. As the leader, a damaged member would have sent its
database instead of the missing entries, so it stayed stopped.

**Fix.** The member deletes its later snapshot files if its write-ahead log has every entry since an earlier one.
Those files hold only the membership, and the result is the state after a crash that preceded them. A remainder is
open: etcd takes a new snapshot at once, and keeps 5,000 entries before it, a number that etcd 3.4 has no flag for.
So a member that is over 4,000 entries behind, or behind a purged segment, still needs the restore.

**Cost.** The member reads its whole log in that situation.

**Test.** `test_damaged_databases_are_rebuilt_if_the_intact_log_ends_before_their_snapshots`.
