# A restore revived a replaced viewer credential

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** After `backup`, `viewer-credential` and `restore`, the old credential got 204 and the current one
401.

**Cause.** The fleet's directory recorded the generations of boxes and of the operator only.

**Fix.** `viewer-credential` writes `operator/viewer-generation`, and the restore takes the later generation.

**Cost.** One file. A replacement that 0.3.0's command made after the backup is not recorded.

**Test.** `tests/coordinator/test_restored_state.py`: `test_viewer_credential_is_the_latest`.
