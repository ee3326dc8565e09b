# A box began an early round with its view from before the drift

**Found by** the test suite: the main job on real boxes.

**Symptom.** A box missed a drift's first round, or founded a variant of its own whose signature was of the daylight.

**Cause.** Its first view was unlike the gate's frames, so it already alarmed when the night began. The server wakes no agent that alarms, and the agent skipped its look at the cameras as the round became urgent, since one had drifted.
Until the next tick, 2.5 s later, the trainer aligned frames of day and night together. The new onset then discarded the night's frames too, and it had to wait for 32 more. Any second drift soon after a first can do the same.

**Fix.** The agent always observes its cameras when a round becomes urgent. After a change of onset, the trainer reads that camera's ring again, from the onset on. The simulator does not model the second part.

**Tests.** `tests/box/agent/test_urgent_round.py` and `test_reader_gets_the_first_rows_of_the_latest_requests_once`.
