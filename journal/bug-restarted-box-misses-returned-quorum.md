# A box that restarted in an outage reported too rarely to resend its update

**Found by** an independent test of the grace's fixes (a model).

**Symptom.** Two replicas were down from 10 s before a round's end until 35 s after it, and the boxes restarted
in between. Only one or two of six stored updates counted, in four of seven runs. No receipt was lost.

**Cause.** A box with a suspended upload reported at every tick only after the round's end, which a restarted
agent does not know. It reported every 10 s, and the round waits 8 s.

**Fix.** An agent that starts with a stored update that was not refused reports at every tick until its first
directive, for twice the backlog limit at most (120 s). The limit saves bytes in a long outage. A box that
restarts over 60 s before the end with its update already stored can reach that limit while the round is open.

**Cost.** Up to four times the reports in those 120 s, also if the stored update already has a receipt.

**Tests.** `tests/box/agent/test_suspended_reports.py`. With real processes, six of six updates counted in two of two runs.
`test_agent_that_restarts_70_s_before_the_end_awaits_a_directive_55_s_after_it` is expected to fail.
