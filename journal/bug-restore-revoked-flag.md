# A restore kept a later credential, but not the revoked flag

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A box that was enrolled again after the backup was listed as revoked, so the rule of three did not
count it. One that was revoked was not listed so.

**Cause.** The directory recorded only the generation. The backup also read generations and entries apart, so a
`revoke` could fall between them.

**Fix.** `operator/boxes/` records the generation with the registry's entry, and the restore takes the later
pair. A later record of 0.3.0, which has no flag, counts as an enrollment, since that keeps the rule of three
on. The first version of the fix put the pair into `operator/generations/`, which 0.3.0's `restore` would have
refused after a downgrade. The backup reads both kinds of key at once.

**Cost.** One more file for each box.

**Test.** `tests/coordinator/test_restored_state.py`: `test_revoked_flags_are_the_latest`.
`tests/coordinator/test_backup.py`: `test_revocation_during_a_backup_is_saved_whole_or_not_at_all`.
