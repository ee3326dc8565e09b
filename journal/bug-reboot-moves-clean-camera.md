# A reboot moved a clean camera to its box's variant

**Found by** a review of the project's journal (a model).

**How it showed.** A box served a variant to one camera and the stable model to another. After a reboot, its first
contact with a coordinator moved both to the variant, if other boxes had drifted on the second task.

**Cause.** A new selector has no labels, so it selected every task of the variant, which overruled the stored
selection.

**Fix.** At its first model, the selector omits the tasks that the stored selection gave to the stable model.

**Cost.** A camera whose drift began while the box was off moves only after its alarm.

**Tests.**
`tests/box/agent/test_variants.py::test_reboot_keeps_a_clean_camera_although_its_task_has_drifted_on_other_boxes`.
