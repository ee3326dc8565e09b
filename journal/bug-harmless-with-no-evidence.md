# One box moved other boxes' clean cameras to a variant that nobody had measured

**Found by** an independent test of averaging (a model).

**How it showed.** One of three boxes on a night variant got wrong labels for its other two tasks. The others' clean
cameras went from 10% to 74% wrong.

**Cause.** One box's evidence added its tasks to the variant, so the gate skipped them. With no task left, `all(())`
called the variant harmless. A box read the skipped tasks only at its last switch, so it took the flag to cover them.

**Fix.** Three rules, each of which stops it. A box reads the skipped tasks from the current offer. A variant with no
measured task is not harmless, which also protects boxes of the previous release. A task is added only if a second box
shows it. A founder now also keeps a camera with clean labels on the stable model, as a box that joins by a trial did
already. One existing test asserted the old reading, and now asserts the opposite.

**Cost.** When a variant gains a task, boxes whose camera for it is clean download the stable model.

**Tests.** In `tests/learning/test_closing.py`: `test_a_variant_with_no_task_left_to_measure_is_not_harmless`,
`test_it_takes_two_boxes_to_add_a_task_to_a_shared_variant`. In `test_selection.py`:
`test_a_clean_camera_leaves_a_harmless_variant_once_the_gate_skips_its_task`,
`test_a_founder_keeps_a_camera_with_clean_labels_on_the_stable_model`.
