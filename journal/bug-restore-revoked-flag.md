# A restore kept a later credential, but not the revoked flag

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A box that was enrolled again after the backup was listed as revoked, so the rule of three did not
count it. One that was revoked was not listed so.

**Cause.** The directory recorded only the generation.

**Fix.** It records the generation with the registry's entry, and the restore takes the later pair. A later
record of 0.3.0, which has no flag, counts as an enrollment, since that keeps the rule of three on.

**Cost.** The files in `operator/generations/` are now JSON objects, which 0.3.0's `restore` refuses.

**Test.** `tests/coordinator/test_restored_state.py`: `test_revoked_flags_are_the_latest`.
