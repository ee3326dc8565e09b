# A round closed without an upload that a crash restarted

**Found by.** An independent test of [the fix for slow uploads](bug-slow-boxes-delay-a-round.md) (a model).

**Symptom.** Nine of 60 boxes sent 2 MB at 2 Mbit/s, in time for the round. A replica was killed 2.5 s before the end, and its boxes began again on another.
Two such rounds committed 4.1 and 4.2 s late, without 4 and 2 updates. Before that fix, both counted all 60, after 5.6 and 5.9 s. With no kill, all 60 count.

**Cause.** Once nine tenths of the weight had arrived, the rest got 4 s after a failure. The closer did not know which uploads the failure had delayed, or when they would end.

**Fix.** A repeated PUT says how long ago the upload began. Near the round's end, a replica estimates each slow upload's remaining time from its spool file, and heartbeats carry both figures.
After a failure, the round waits for an upload that would have ended in time without the lost attempt, if it can end within 15 s. One that its own link makes late still gets only 4 s.
The same case then counted all 60, after 5.6 and 5.8 s, and after 12.4 s if the replica hung instead.

**Cost.** Such a commit is over 5 s late: a second transfer on a slow link cannot both count and be faster. Boxes and replicas of 0.7.0 or earlier send neither figure, and keep the 4 s.
The closer does not know what cut the first attempt. With the retry delay of a tunnel, and the kill of a replica that the box did not use, one upload at 1 Mbit/s held a round for 11.4 s, against 4.1 s.

**Tests.** `test_second_transfer_after_a_crash_counts_in_a_large_round`, `test_other_retries_leave_a_large_round_within_5_s`, `tests/coordinator/api/test_transfer_progress.py`.
