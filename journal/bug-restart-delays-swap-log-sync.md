# A power cut erased the swap log of earlier boots

**Found by.** An independent check of clients' records (a model).

**Symptom.** After three runs of 20 s and a power cut, `mirabel served --at` denied answers from 63 s before the cut. The documented bound is 40 s.

**Cause.** Each agent waited 30 s for its first fsync of the log, and made none as it stopped.

**Fix.** The agent syncs the log as it starts, which covers a killed predecessor, and as it stops.

**Test.** `test_agent_syncs_the_swap_log_as_it_stops_and_starts`.
