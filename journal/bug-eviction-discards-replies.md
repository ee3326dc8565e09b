# A connection with unread replies was evicted as idle

**Found by.** An independent test of suspected faults (a model).

**Symptom.** At `connection_count_max`, a client that read its pipeline 3 s late got half of its replies.

**Cause.** `close_if_idle` looked at incomplete replies, and not at output that the kernel had not taken.

**Fix.** A connection with queued output is not idle.

**Cost.** None.

**Test.** `tests/box/serving/test_connection_isolation.py`: `test_connection_with_unread_replies_is_not_idle`.
