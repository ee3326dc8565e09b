# Unread replies had no memory limit

**Found by.** An independent test of the box's clients (a model).

**Symptom.** 100 connections that pipelined `GET /metrics` and read nothing grew the server by 1.5 GiB, and
were not closed after 10 s.

**Cause.** Blocked output stopped the reading of the socket, but not the answering of requests that were
already read. Each of those restarted the one timer that input and output shared, and no limit counted the
output.

**Fix.** Buffered requests wait until the kernel has taken the output, which has its own timer. Past
`buffered_bytes_max` of unread replies, the connection that has been blocked for longest is closed.

**Cost.** Under that pressure a slow reader can be closed before `transfer_timeout_s`.

**Test.** `tests/box/serving/test_connection_isolation.py`: the three tests from
`test_buffered_requests_wait_while_replies_are_unread_and_none_is_lost` on.
