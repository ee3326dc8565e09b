# A few slow uploads keep a round open

**Found by.** An independent test of [the fix for arriving uploads](bug-grace-ignores-arriving-uploads.md) (a model). An audit (a model) found that the first fix covered only two uploads.

**Symptom.** Three uploads on slow links held a round for 100 s. Two floods of 1,000 with a leader's crash, a few slow links and some buses in tunnels committed 35 and 10 s late.

**Cause.** Stragglers were cut only if they were two boxes, or had under 5% of every group's weight (1% during the wait). After any failure nothing was cut for 45 s, and one box
in a tunnel held the round for 15 s, since it might be failing over. That fits both floods, whose logs we do not have.

**Fix.** Once 90% of each group's weight has arrived, the rest get 2 s, or 4 s after a failure, or three quarters of the wait so far in a long flood. A minority of up to 32 uploads with more weight
gets 10 s, unless updates keep arriving. A queue no longer restarts these timers, and every replica runs them, so a successor does not start again. The last 1% get a quarter of the wait so far: with 2 s, one flood on a full link counted 297 of 300.

Those 10 s are 4 s if [the replicas estimate](bug-second-transfer-is-cut.md) that each upload needs over 10 s more, and nothing has arrived for 2 s.

**Cost.** A slow upload is late, and its labels count in the box's next update. A box of 0.4.0 is still waited for.

**Tests.** `tests/coordinator/rounds/test_round_delays.py`: `test_round_with_three_slow_uploads_closes_within_15_s_of_its_end`, `test_slow_links_tunnels_and_a_crash_leave_a_flood_within_5_s`
and `test_every_update_behind_a_full_shared_link_counts`.
