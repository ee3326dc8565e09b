# A deleted label file lost its newest labels with no count

**Found by.** The project's own known issues.

**Symptom.** 12 labels were accepted, and their segment was deleted before an update had passed them. None counted, and none was reported.

**Cause.** Only the segment recorded those labels. A segment that was cut at a record's end even looked whole.

**Fix.** After each fsync of the log, the writer appends the record's end and its number of labels to a file in `label_index/`. The audit takes the
positions of a missing or shortened segment from it, and reports them as `damage`. The directory is beside `labels/`, so deleting that whole
directory is counted too. The frames cannot be recovered: they never leave the box, and a second copy would double the writes.

**Cost.** One write of 10 bytes for each append, with no fsync. A second fsync would double the wait of a label's reply. So a power cut
*and* a deletion can still leave the last seconds uncounted, as can deleting both directories.

**Test.** `test_new_labels_of_a_deleted_segment_are_reported`, for a segment, the directory and a truncation, on a running and a stopped box.
