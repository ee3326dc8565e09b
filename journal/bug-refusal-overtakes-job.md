# A memory refusal took the position of a job's reply, and with TLS killed the box

**Found by.** An independent test of the box's clients (a model).

**Symptom.** At `buffered_bytes_max`, a client with a queued label body and another request behind it got 503
as the reply to its labels, which were applied. With TLS the server then exited with `PROTOCOL_IS_SHUTDOWN`.

**Cause.** A queued job had no entry among its connection's replies. The refusal was sent first and the
session was shut down, and the job's reply was then written to it.

**Fix.** A job takes its position among the replies when it is queued.

**Cost.** None.

**Test.** `tests/box/serving/test_connection_isolation.py`: `test_refusal_follows_the_reply_of_a_queued_job`.
