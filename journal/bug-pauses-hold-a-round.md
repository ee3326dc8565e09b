# Short pauses of the replicas hold a round for a whole period

**Found by.** An independent test of the limits (a model), and a reading of the journal (a model).

**Symptom.** Three replicas stopped together for 1.7 s every 10 s, and one of five boxes was switched off. The round committed 72 s after its end, and `/v1/health` stayed 200.

**Cause.** Each pause reset four timers: every box's silence, the 15 s in which boxes fail over, the 45 s without a cut for stragglers, and the 25 s after which a wait is reported.
The heartbeats and gateway leases that expired during the pause also counted as failures.

**Fix.** `OutageLog` keeps the intervals without a quorum, and each timer subtracts them. Boxes get twice an outage's length to retry, from 4 to 15 s, and an outage of up to 5 s does not restart that time.
A peer that is absent just after the closer's own pause has failed only if it is still absent 2 s later. The same run then committed after 0.3 s.

**Tests.** `tests/coordinator/rounds/test_round_delays.py`: `test_short_pauses_*`, `test_stuck_round_is_reported_although_the_replicas_pause_repeatedly` and `test_outages_suspend_a_timer_and_do_not_reset_it`.
