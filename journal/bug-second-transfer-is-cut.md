# A round closes without an upload that a crash restarted (open)

**Found by.** An independent test of [the fix for slow uploads](bug-slow-boxes-delay-a-round.md) (a model).

**Symptom.** Nine of 60 boxes sent 2 MB at 2 Mbit/s, in time for the round. A replica was killed 2.5 s before the end, and its boxes began again on another.
Two such rounds committed 4.1 and 4.2 s late, without 4 and 2 updates. Before that fix, both counted all 60, after 5.6 and 5.9 s. With no kill, all 60 count.

**Cause.** Once nine tenths of the weight have arrived, the rest get 4 s after a failure. The closer does not know which uploads the failure delayed, or when they will end.

**Why it is open.** A second transfer on a slow link cannot both count and leave the commit within 5 s. The earlier rule delayed whole rounds by up to 35 s, while a late box keeps its labels.
Heartbeats could carry each upload's expected end, so that a round waits only for those that are nearly complete.

**Test.** `test_second_transfer_after_a_crash_counts_in_a_large_round`, which is expected to fail.
