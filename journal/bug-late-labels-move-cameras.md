# Late labels that founded a variant moved the box's cameras to it

**Found by** an independent test of labels and the box's storage (a model).

**Symptom.** A dark box's 24 late labels of a noisy drift founded a variant, which then answered its dark frames: 70% wrong, against 25%.

**Cause.** The close assigned every founder, and the box recorded an assignment as a choice of its labels.

**Fix.** The close assigns no box for an update of late labels. Under an older coordinator that still does, the assignment is no evidence for a camera that the signature does not fit.

**Test.** `test_assignment_to_the_variant_of_another_drift_moves_no_camera` and `test_single_late_labels_wait_until_three_boxes_have_one`.

**Cost.** Under an older coordinator, the stable model answers until the box has fetched its own variant again.
