# `served` lost more than 40 s at a power cut

**Found by.** An independent check of clients' records (a model).

**Symptom.** On a host that delays writeback for 600 s, a power cut took the last 80 to 120 s of the swap log.

**Cause.** The log was never fsynced, so the documented 40 s held only with the kernel's default writeback interval.

**Fix.** The agent's disk thread fsyncs it every 30 s.

**Cost.** Three or four fsyncs every 30 s.

**Test.** `test_agent_syncs_the_swap_log_periodically`.
