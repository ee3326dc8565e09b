# Labels that waited for a full disk were lost

**Found by.** Independent test of the box (a model).

**Symptom.** With a full disk, the agent's death lost 300 of 600 accepted labels, and a hung server all 600.

**Cause.** Their only copy was in memory.

**Fix.** A label that the disk cannot take is `dropped`, and can be posted again: bug-accepted-label-not-on-disk.md.

**Cost.** While the disk is full the client must keep its labels, and a frame waits for one no longer than otherwise.

**Test.** `test_label_that_cannot_be_written_is_dropped_and_its_repeat_counts_once` in
tests/box/serving/test_label_durability.py.
