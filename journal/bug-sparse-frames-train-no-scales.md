# A box with sparse labels never trained its scales

**Found by.** An independent test of the box (a model).

**Symptom.** With under 8 labelled frames in two minutes, no label was ever trained on.

**Cause.** Batch statistics need 8 frames, and only recent ones counted.

**Fix.** The batch is completed from the history, with frames that follow the last drift. At first only those of the
last 20 minutes counted, which left out a box with sparser labels. Now the newest 8 count at any age, so each label is
trained on once 8 frames exist. A step on fewer frames, with fixed statistics, was rejected on paper: Adam moves every
value by its full rate for one frame too, and the update would have its box's whole weight.

**Cost.** Such a batch can span hours, and uses each frame up to 8 times.

**Test.** `test_sparse_labels_are_trained_with_older_frames_unless_a_drift_came_between` and
`test_frames_that_are_labelled_an_hour_apart_are_all_trained_on`.
