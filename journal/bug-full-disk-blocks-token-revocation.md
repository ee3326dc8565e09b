# A full disk on the operator's machine prevented a token's revocation

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** The command sent nothing, and the token went on enrolling boxes.

**Cause:** A failure to write its record was fatal.

**Fix:** It is a warning, as for `revoke`, also when a token is created.

**Cost:** None.

**Test:**
`tests/security/test_joins.py::test_token_commands_work_in_a_directory_that_cannot_be_written`
