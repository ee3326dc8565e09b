# A second restore, from a copy of the directory, readmitted a box of a revoked token

**Found by:** An independent test of the fixes to access control (a model).

**How it showed:** A thief's join was refused after a restore and the token's revocation. After a
restore in the kept copy, with `--records-from` the first directory, it succeeded.

**Cause:** The revocation was dated with the restoring directory's latest restore, and the copy had none.

**Fix:** The record has its own number, as for a
[repeated restore](bug-repeated-restore-locks-out-joined-box.md), and `--records-from` imports it.
One with no number gets that of the other directory's latest restore.

**Cost:** None beyond that entry's.

**Test:** `tests/security/test_joins.py::test_restore_in_an_older_copy_readmits_no_unlisted_box`
