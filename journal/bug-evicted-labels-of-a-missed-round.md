# An evicted label counted only in the round of its eviction

**Found by.** A reading of the journal (a model).

**Symptom.** With a log that had room for 48 labels and a trainer that held 64, one missed round dropped some of 60 labels.

**Cause.** The agent removed evicted labels from the trainer's job at the start of each round, whatever had become of the previous one.

**Fix.** They stay in the job, and their tombstone on the disk, until an update has counted without them, the trainer has found nothing to train on, or
eight rounds have passed. In an outage a round is two periods. An agent that starts still drops them, since an earlier one may have reported them.

**Cost.** The report of a drop can come eight rounds later.

**What no change removes.** A label that neither the log nor the trainer's memory has. A box has finite storage, labels keep arriving, and
an outage can last any time. So past some number it must refuse the newest or drop the oldest. The only other trace of such a label is the
missed update, and applying that late [repeats a correction](close-and-receipt.md). Refusing would keep the oldest labels in place of those of a
present drift, so the box drops, and reports each one. A larger `label_log_bytes_max` moves the limit; by default the log holds more than the memory.

**Independent review (a model).** The bound holds, but dropping an *accepted* label is a choice. Refusing leaves as many untrained, since a refused label's frame
expires in 120 s. Labels that wait for days, such as those of a removed task, could then also fill the log and stop all learning. So the choice stands.
The limit of eight rounds and a restart of the agent drop labels that the memory still has, which takes a log smaller than the memory.

**Test.** `test_evicted_labels_of_a_missed_round_count_in_the_next_one`, `test_evicted_labels_are_reported_although_every_round_is_missed`.
The limit is `test_labels_of_a_missed_round_that_exceed_the_memory_count_in_the_next_one`.
