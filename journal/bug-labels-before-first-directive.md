# Labels from before an agent's first directive counted in no round

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** A box restarted during an outage of 5 s and accepted 100 labels. It reported `nothing_new` in that round and the next (3 of 3 runs).

**Cause.** An agent with no directive gave its flushes round 0, which the trainer never counts.

**Fix.** Such labels have round -1, also on the disk. The first directive gives its round to those since the start of the previous
round, across restarts of the agent or the box. The stored update records the log's end, so a later boot counts none twice. A directive
lists the freezes that ended in the last two periods, and their labels get no round.

**Cost.** The update file and the directive each have one more field, which earlier releases ignore. They give round -1 no weight.

**What remains.** Only a replica that saw a freeze end can list it. If the first directive comes from one that started later, or
from 0.3.0, up to two rounds of that freeze's labels count: `test_replica_that_starts_after_a_resume_reports_the_freeze`.
One that started during the freeze does not know its start, so the labels before it add no weight.

*Attempt.* A replica listed all time before its first head as a freeze. The known issue's test passed, as did the agent's
tests of these labels. But labels that a box accepted before a replica's restart, outside any freeze, then counted in no round,
which is the original bug. They counted without the change, so it was undone. Storing the times of freezes in the head was not tried.

**Test.** `test_labels_before_the_first_directive_count_unless_they_are_two_rounds_old`,
`test_labels_before_the_first_directive_count_after_a_second_restart`,
`test_unassigned_labels_of_an_earlier_boot_count_unless_uploaded_old_or_frozen` and
`test_labels_of_a_freeze_that_ends_before_the_first_directive_have_no_round`.
