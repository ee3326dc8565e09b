# Bodies with many line ends got their connection to a replica closed

**Found by:** independent test of the fixes to the coordinator's transport (a model).

**How it showed:** A client repeated an update that consists of CR LF pairs on one connection, and the
replica closed it at the eighth request. The project's clients reconnect, so nothing is lost.

**Cause:** The estimate of a connection's queued requests (bug-anonymous-client-pins-memory.md) adds 256
bytes for each line end that arrives before the handler starts. Those of a body are never subtracted.

**Fix:** Line ends are counted apart from bytes. Each takes two bytes, so their count is limited to half of the
bytes that are still queued, and an empty queue has none.

**Cost:** None.

**Test:** `tests/coordinator/transport/test_queue_estimate.py`.
