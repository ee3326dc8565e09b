# The promise check took compacted labels for lost

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A label that waited in a `.compacted` segment counted as evicted. On a box's current disk that is a false
`labels lost`, and on a replaced disk it was excused without a look at the file.

**Cause.** The observer read only whole segments.

**Fix.** It reads the positions in compacted segments too, with its own decoder.

**Cost.** None.

**Test.** `test_the_observer_finds_the_waiting_labels_of_a_compacted_segment`
