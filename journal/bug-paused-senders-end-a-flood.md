# A flood closes without its remaining uploads if their senders pause

**Found by.** A reading of the journal (a model).

**Symptom.** A flood of 1,000 with the leader killed, on four busy cores, counted 707.

**Cause.** 2 s without a byte ended the wait, however much was missing. Senders that share an overloaded host or link pause together.

**Fix.** A stall must also last a quarter of the wait so far, up to 10 s. Within 45 s of a failure, over 32 stalled uploads get the whole 10 s.

**Tests.** `test_flood_after_a_crash_counts_the_uploads_of_senders_that_pause_for_3_s` and `test_flood_without_a_crash_outlasts_a_pause_of_its_senders`.
