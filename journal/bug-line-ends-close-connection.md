# Bodies with many line ends get their connection to a replica closed (open)

**Found by:** independent test of the fixes to the coordinator's transport (a model).

**How it showed:** A client repeated an update that consists of CR LF pairs on one connection, and the
replica closed it at the eighth request. The project's clients reconnect, so nothing is lost.

**Cause:** The estimate of a connection's queued requests (bug-anonymous-client-pins-memory.md) adds 256
bytes for each line end that arrives before the handler starts. Those of a body are never subtracted.

**Why it is open:** No fix was tried. The estimate cannot tell a body's line ends from those of the
next request's head, and subtracting the most that a body could have would let a client evade the limit.

**Test:** `tests/known_issues/test_line_ends_close_a_connection.py`.
