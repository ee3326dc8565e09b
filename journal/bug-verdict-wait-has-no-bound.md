# A box waited for a verdict for ever

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** A box with a new id, or whose round's manifest was damaged, reported `unreachable` in every round and logged nothing.

**Cause.** The query suppressed every error, and no job starts before the verdict. A verdict of `unknown` then used the labels up.

**Fix.** Errors are logged. Another id's verdict is unknown at once, and any other once rounds have passed for about three
periods. The labels then train again, unless the box stored the verdict before a restart. An outage does not count.

**Cost.** One small unsynced file for each counted update. Those labels can count twice, with a warning.

**Test.** `tests/box/agent/test_label_faults.py`: `test_box_that_gets_no_verdict_learns_again`.
