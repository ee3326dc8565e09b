# A box with sparse labels never trained its scales

**Found by.** An independent test of the box (a model).

**Symptom.** With under 8 labelled frames in two minutes, no label was ever trained on.

**Cause.** Batch statistics need 8 frames, and only recent ones counted.

**Fix.** The batch is completed from the history, with frames that follow the last drift.

**Cost.** Such a batch spans up to 20 minutes. With under 8 frames in those, there is still no step.

**Test.** `test_sparse_labels_are_trained_with_older_frames_unless_a_drift_came_between`.
