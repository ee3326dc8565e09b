# TLS input after close_notify was kept without limit

**Found by.** An independent test of the box's clients (a model).

**Symptom.** One connection grew the server by 655 MiB.

**Cause.** OpenSSL consumes nothing after close_notify, and every read was still appended to its memory
buffer. No limit or timer covered an incomplete handshake either, and both memory buffers kept the size of
their largest content.

**Fix.** close_notify ends the input: the pending replies are sent and the connection is shut down. A
handshake counts against `buffered_bytes_max` and `transfer_timeout_s`. The memory buffers get 16 KiB at a
time.

**Cost.** A handshake must finish within `transfer_timeout_s`.

**Test.** `tests/box/serving/test_connection_isolation.py`:
`test_close_notify_ends_the_connection_after_the_pending_replies` and
`test_incomplete_handshake_counts_as_buffered_and_times_out`.
