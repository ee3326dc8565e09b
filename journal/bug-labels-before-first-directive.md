# Labels from before an agent's first directive counted in no round

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** A box restarted during an outage of 5 s and accepted 100 labels. It reported `nothing_new` in that round and the next (3 of 3 runs).

**Cause.** An agent with no directive gave its flushes round 0, which the trainer never counts.

**Fix.** The first directive gives its round to that agent's flushes since the start of the previous round. The trainer has no job until
then, so it has not read them. The records on the disk keep round 0: after a second restart before the upload, the labels are trained on, but add no weight.

**Cost.** The agent cannot know of a freeze that ended before its first directive, so it counts up to two rounds of that freeze's labels.

**Test.** `test_labels_before_the_first_directive_count_unless_they_are_two_rounds_old`.
