# A restore with a drill's records undid a revocation

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** After `restore --records-from` a drill's directory, a revoked box had access with
the drill's credential, and had the drill's tags.

**Cause:** Any record from a later restore outranked all others.

**Fix:** A restore was a drill if the earlier fleet still ran afterwards, by the backup's time or by
this directory's records, which now have the replica's time. Its records are skipped. Skipping every
unknown restore was rejected: a real one from a spare directory looks the same, and its revocations
must count. So with no proof the records count, but clear no revocation.

**Cost:** A box that was enrolled again after a real restore from another directory may need
`enroll` once more; the command names it. A drill with no later backup or command is not recognised.

**Why that stays open:** `test_restore_that_may_be_real_counts_but_clears_no_revocation` and the
known issue's test give `restore` the same backup and the same two directories, and expect opposite
results. So no rule passes both. After a real restore from a spare directory, skipping the records
would revive a credential that `enroll` replaced. Refusing both credentials would lock out every box
that the real fleet enrolled, and a tag has no such third value. Only the operator knows, who names
the directory.

**Test:** `tests/coordinator/test_restore_sources.py::test_records_of_a_drill_are_skipped`
