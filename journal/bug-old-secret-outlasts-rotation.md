# The holder of the old secret kept access after its rotation

**Found by:** An independent test of access control (a model), from the code; one of the operator's
tools (a model) showed it.

**How it showed:** A forged join certificate got a credential of the new key, for an unused id or
another box's, with no record.

**Cause:** A certificate was accepted whenever its generation matched the store's, even 0.

**Fix:** A certificate counts only for a join that a restore has lost, and that join is stored and
logged.

**Cost:** None.

**Test:**
`tests/security/test_joins.py::test_certificate_that_the_secret_signed_yields_no_unrecorded_credential`
