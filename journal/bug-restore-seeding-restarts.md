# Each timeout started a restore's seeding again

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With 3,000 enrolled boxes, and a majority that paused for 4 s in every 30 s, no replica was ready
after 240 s.

**Cause.** Every attempt of every replica replicated every blob, and sent one transaction for every key.

**Fix.** An attempt skips the blobs that its process has replicated and the keys that exist, and writes 32 keys
a transaction.

**Cost.** None.

**Test.** `tests/coordinator/test_restore.py`: `test_a_restore_continues_where_a_timeout_interrupted_it`.
