# One TLS connection could kill a box

**Found by.** An independent test of the box's clients (a model).

**Symptom.** A request followed by half of a KeyUpdate message made the server exit with `SSLWantReadError`.

**Cause.** OpenSSL cannot write in the middle of a received handshake message. Replies are also sent by the
engine, by jobs and by timers, and only the socket's own event handler caught exceptions.

**Fix.** Every reply is encrypted in one method, which closes the connection on a TLS error. Any other
exception in a connection's event handler, in `flush` or in a resumed pipeline closes that connection alone.

**Cost.** A client that splits a KeyUpdate around a reply loses its connection. No stock client is known to do
so.

**Test.** `tests/box/serving/test_connection_isolation.py`:
`test_reply_in_the_middle_of_a_key_update_affects_only_its_connection` and
`test_exception_while_a_reply_is_sent_closes_only_its_connection`.
