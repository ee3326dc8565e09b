# Connections that timed out together made other clients late

**Found by** an independent test of the clients and connectors (a model).

**Symptom.** When 8,000 incomplete requests expired, the event loop stalled for 0.2 to 0.3 s, and 48 to 80 requests of
another client were late.

**Cause.** One step checked every connection, and each expired one costs a reply and a shutdown. Waiting TLS handshakes
and idle connections expired in the same way.

**Fix.** The check runs in slices of 0.5 ms, between which the loop reads input and runs batches.

**Test.** `test_connections_that_time_out_together_do_not_block_the_loop` in `tests/box/serving/test_connection_isolation.py`.
