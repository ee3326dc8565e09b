# After a restore, a revoked token's unlisted boxes joined again

**Found by:** An independent test of access control (a model).

**How it showed:** The operator revoked the token and every box that it listed, and the thief's box
then returned.

**Cause:** A certificate from before the restore was accepted without reading its token.

**Fix:** It is refused if the token was revoked after the restore. Refusing it for any revoked token
would lock out rightful boxes whose token was revoked routinely, while they were listed.

**Cost:** A rightful parked box of such a token needs `enroll`.

**Test:**
`tests/security/test_joins.py::test_token_that_is_revoked_after_a_restore_readmits_no_unlisted_box`
