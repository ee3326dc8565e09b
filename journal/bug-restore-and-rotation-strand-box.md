# A restore and a secret's rotation locked out a parked box

**Found by:** An independent test of access control (a model).

**How it showed:** A box that had joined after the backup failed every repeat, with a valid token on
its disk.

**Cause:** Its only proof was signed with the retired key, and a repeat never sent the token.

**Fix:** After a 401 the box joins anew with its token. The replica still refuses a revoked or
enrolled id.

**Cost:** One use of the token.

**Test:** `tests/security/test_joins.py::test_parked_box_joins_anew_after_a_restore_and_a_rotation`
