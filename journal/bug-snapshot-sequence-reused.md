# The agent could recover a snapshot that mixed two steps

**Found by** a review of the trainer's changes (a model). It was in no release, and no run showed it.

**Symptom.** If the trainer withdrew its snapshot and wrote another of the same size during one read by the agent, the agent accepted what it had read: the withdrawn step, or parts of both.

**Cause.** The reader detects a concurrent write by the sequence number, and a withdrawal reset that number.

**Fix.** A withdrawal writes an empty snapshot with the next number.

**Test.** `test_snapshot_that_is_withdrawn_and_replaced_during_a_read_is_read_again`.
