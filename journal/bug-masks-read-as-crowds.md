# A class that was drawn with masks was never learned

**Found by** an independent comparison with external specifications (a model).

**Symptom.** With people as CVAT masks, `fit` reported 100% and found none of 150.

**Cause.** CVAT sets `iscrowd` on every mask, and a crowd is neither trained on nor scored. The summary and the check for untrained classes counted crowds as labels.

**Fix.** A run-length mask is an object if it has CVAT's attribute `occluded`, or if most annotations of its class are masks. COCO's own crowds are a small part of their class, and stay crowds.
Crowds no longer count as labels, and a class that has nothing else needs `--force`.

**Tests.** `test_mask_is_an_object_unless_it_is_a_crowd_among_objects` and `test_class_that_has_only_crowds_needs_force`.

**Cost.** A real crowd that CVAT exported as a mask looks the same, and is now one object, unless the file keeps its attribute `is_crowd`.
