# The relay exited while its TLS box was down behind a proxy

**Found by** an independent test of the clients (a model).

**Symptom.** Exit status 1, with advice to check `--ca-file`.

**Cause.** A connection that closes during the handshake raises a kind of `SSLError`, and every kind was fatal.

**Fix.** Closures are retried.

**Test.** `test_stream_waits_for_a_box_that_closes_its_tls_handshake`.

**Cost.** None.
