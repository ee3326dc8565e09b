# A swap disconnected a client that read slowly

**Found by.** An independent test of the serving fixes (a model).

**Symptom.** A pipelining client stopped reading for less than `transfer_timeout_s` during a rollback. The box
reset its connection: it had answered 18 requests, and the client received 2 of those answers.

**Cause.** A swap waited 1 s for the kernel to take all queued output, and then closed the connections that
still had some. The manual and a test both required that.

**Fix.** A swap ignores queued output. Those bytes are in their final order, like the bytes in the kernel's
send buffer, for which a swap never waited.

**Cost.** A slow client can read an old version's reply after another connection has received the new version,
as it could from the kernel's buffers. It sent that request before the swap, so no request that follows an
answer gets a lower version.

**Test.** `tests/box/serving/test_connections.py`:
`test_client_that_does_not_read_neither_delays_a_swap_nor_loses_a_reply`. It replaces the test that required the
disconnection.
