# A restore revived credentials that its backup showed as replaced

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After a restore from a spare directory, later revocations, and a restore of a new backup from the
main directory, about half of the replaced credentials were valid again.

**Cause.** The first restore lowered each identity's count of changes, so the main directory's older records had the
higher generations.

**Fix.** A box's entry records the last restore before its generation changed, and that orders it first. The viewer
and the operator have no entry, so when the order is unknown, no credential stays valid, and `restore` writes a new one
for the operator. That includes a command that gets a lower generation than its directory had recorded, a case that
a later independent test found, as it did the operator's. Putting the restore into the generation
failed: boxes of 0.3.0 accept only 19 digits.

**Cost.** In that case the viewer needs a new credential.

**Tests.**
`tests/coordinator/test_restored_state.py::test_records_from_before_another_directorys_restore_revive_no_credential`,
and `test_no_backup_revives_a_credential_that_this_directory_replaced` in that file.
