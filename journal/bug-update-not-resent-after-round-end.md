# A stored update was not resent to a round that was held open

**Found by** an independent check of clients' records (a model).

**How it showed.** The replicas had no quorum from 10 s before a round's end until 25 s after it. They then waited 10 s
for uploads, but none of six boxes sent one, and the round was skipped.

**Cause.** A box suspends its upload after 22 s with no directive, and resumed it only before the round's end. So did an
agent that restarted, or that was told of a lost update.

**Fix.** The upload resumes whenever one that is in progress would continue. A refused one is not resumed.
An independent test of that (a model) still lost the round in three of four runs: it stays open for 8 s after the quorum returns, and a box
reported every 10 s. A box with a suspended upload now reports at every tick of 2.5 s, until 60 s after the end.

**Cost.** A box may send an update to a round that is already fenced. From 60 s after the end, it still sends none.

**Tests.** In `tests/box/agent/test_round_machine.py`:
`test_stored_update_is_resent_to_a_round_that_is_open_after_its_end`,
`test_refused_update_is_not_resent_to_a_round_that_is_open_after_its_end`.
Also `test_suspended_upload_does_not_wait_for_a_routine_report`.
