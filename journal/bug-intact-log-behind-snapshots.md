# Two damaged databases were not rebuilt from a lagging intact one

**Found by.** The developers of earlier fixes (models).

**Symptom.** If the intact member's log ended before the others' snapshots, the fleet needed a backup and a restore.

**Cause.** etcd loads its log only from its newest snapshot. As the leader, a damaged member would have sent its
database instead of the missing entries, so it stayed stopped.

**Fix.** The member deletes its later snapshot files if its write-ahead log has every entry since an earlier one.
Those files hold only the membership, and the result is the state after a crash that preceded them. It then runs with
snapshots turned off, since a new one would discard all but 5,000 entries. Every member keeps 1,000 snapshot files
instead of five, so that one precedes the intact log's end.

An independent test of that (a model) crashed both members just after they had deleted every snapshot file. They then
skipped the check of their databases, and overwrote the intact one. That check now depends on the log's length.

If both damaged members have purged the 64 MB segment with the next entry, the later writes are only in damaged
databases, and nothing can rebuild them. That is the loss of a majority of the disks, and needs a restore.

**Cost.** In that situation the member reads its whole log, and holds it in memory until it is replaced. The snapshot
files take up to about 10 MB.

**Test.** `test_damaged_databases_are_rebuilt_if_the_intact_log_ends_before_their_snapshots`, and
`tests/coordinator/consensus/test_lagging_database.py`.
`test_damaged_majority_rebuilds_although_its_logs_are_purged` shows what remains, and is expected to fail.
