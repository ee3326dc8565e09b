# A token from before `rotate authority` still enrolled boxes

**Found by:** An independent test of access control (a model).

**How it showed:** A client that trusted the new authority joined with it.

**Cause:** Only the client's check of the certificate stopped an older token.

**Fix:** A token stores the ids of the authorities at its creation, and ends once another signs.

**Cost:** A token of 0.5.0 has no such ids; see [its own entry](bug-older-token-outlasts-authority.md).

**Test:** `tests/security/test_joins.py::test_token_ends_when_a_later_authority_signs`
