# Waiting labels were dropped from a log that was a fifth full of them

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** With one late label among 400, the oldest was dropped while at most 20 waited.

**Cause.** Eviction was by segment, and one unused label made a segment unused.

**Fix.** Before it evicts an unused label, the writer compacts segments that an update has passed to their waiting labels, if
that frees a quarter. Each keeps its offset, so positions do not change. Sparse files were rejected, since a copy inflates them.
Copying labels to the newest segment was too, since drops rely on the oldest going first.

**Cost.** A new kind of file, which 0.5.0 ignores. At most 1,024 files are kept. The append that starts a segment can wait for a
compaction.

**Test.** `test_few_waiting_labels_in_every_segment_are_all_kept`
