# A zero update made a step of two boxes look like one of three

**Found by** an independent test of access control (a model).

**Symptom.** With small steps on, a round counted two updates and one `no_compute`. After `small-steps off`, a new box could download that round's delta.

**Cause.** The scan of the manifests counted every update with a weight, and a zero update has one. So has that of a box with no wrong answer, which the manifest did not mark.

**Fix.** Such an update has the note `no_change`, and the scan counts neither kind. Manifests of 0.5.0 mark only the first.

**Test.** `test_zero_update_does_not_make_a_step_of_two_boxes_public`.

**Cost.** One more note in manifests.
