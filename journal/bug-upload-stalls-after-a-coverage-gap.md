# After a gap in coverage on a slow link, an upload stays stalled and repeats bytes (open)

**Found by** an independent test of the boxes' transfers (a model).

**Symptom.** Links of 64 kbit/s with a round trip of 0.6 s dropped for 14 to 21 s during an upload. All eight uploads stayed stalled for 10 to 28 s after the link's return,
although the manual promises a new connection after about 4 s. Four boxes sent 205 to 211 kB in the round, instead of about 110. All updates counted, since they had started 80 s early.
At 256 kbit/s and 0.15 s, the stalls were 2.6 to 4.5 s. 0.3.0 was not run.

**Cause.** Unit tests show two faults, but neither was traced in the real run:

- `_wait_while_healthy` computes `dead_timeout_s` once. One slow reply at the link's return raises it to as much as 24 s, and later fast replies do not lower it.
- If the replica ends the request first, `put_update` only detaches the connection. The kernel still sends the old body, and the resumed request queues behind it.

**Not fixed.** No fix has been tried. The client could compute that timeout in each iteration, and abort a connection whose reply precedes the body's end.

**Tests.** `test_stalled_upload_reconnects_within_10_s_after_one_slow_reply` and `test_upload_that_gets_408_discards_its_unsent_bytes` are expected to fail.
