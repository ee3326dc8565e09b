# A repeated `join` that reached no server exited with 0

**Found by:** Independent tests of access control and of the operator's tools (models).

**How it showed:** By its unit, a bus with a slow modem would try again after an hour, not after 60
s.

**Cause:** The command only warned.

**Fix:** It exits with 1.

**Cost:** A script that starts the box only after a successful `join` must ignore that status.

**Test:**
`tests/security/test_joins.py::test_repeated_join_that_reaches_no_server_fails_so_that_its_unit_retries`
