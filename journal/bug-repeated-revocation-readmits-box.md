# A token's revocation after a restore readmitted a box, if it had been tried before

**Found by:** An independent test of the fixes to access control (a model).

**How it showed:** A thief joined after the backup. `join-token --revoke` failed while the fleet was
down. After the restore it succeeded and listed no box, but the thief's next join got a credential.

**Cause:** The restore applied the recorded revocation as an earlier event, and a repeated one
changed nothing.

**Fix:** The token keeps the number of the last restore before any of its revocations.

**Cost:** A rightful box whose join a restore lost needs `enroll` if the revocation is repeated before
that box returns. With no repetition, the token's boxes return and are then listed, as if the failed
command had succeeded.

**Test:**
`tests/security/test_joins.py::test_revocation_that_is_repeated_after_a_restore_readmits_no_unlisted_box`
