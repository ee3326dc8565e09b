# After a power cut, a repeated post counted twice

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** 200 of 200 labels were accepted again, once the log had turned over.

**Cause.** The mark on a stored frame is synced seconds after its label. A boot covered lost marks only with the keys of segments
that still existed.

**Fix.** With stored frames, a boot saves the keys of the two newest segments in a file of their own, before it evicts anything.

**Cost.** One fsynced file at such a boot. It keeps the newest 32,768 keys.

**Test.** `test_last_label_of_a_boot_is_a_repeat_after_the_log_has_evicted_it`
