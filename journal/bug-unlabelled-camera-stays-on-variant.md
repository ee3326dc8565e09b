# A clean camera that moved to a variant without labels stayed there

**Found by** a review of the fixes to variants (a model).

**How it showed.** A box booted on a variant for two tasks, and only one of its cameras had drifted. The other was 30% wrong
in place of 10% for as long as the drift lasted. A camera whose labels began only after the move had the same fate.

**Cause.** With no label, the box assumes that a camera shares the drift of the variant's other boxes. Nothing checked that
later: the routine trial pools the labels of all moved tasks, and the drifted one decides it.

**Fix.** The selector remembers which tasks it assumed. Each gets a trial of the stable model on its own labels, from the 16th
on. The camera returns on a tie, if the stable model is as good as before the drift. The trials end once the stable model clearly loses.

**Cost.** One more trial of 32 frames every 30 s while it is undecided, and the download of the stable model for it. A camera with a mild
drift can return by chance, and then waits for its own alarm. A camera that never gets a label stays on the variant.

**Tests.** In `tests/learning/test_selection.py`: `test_rebooted_box_keeps_its_clean_camera_on_the_stable_model` and
`test_camera_that_moved_without_labels_is_tried_when_they_arrive`.

**A failed attempt for the camera with no label (open).** We made `_select_tasks` leave a camera with no recent label on the stable model.
On the selector alone, a clean camera then moved in 0 of 10 runs in place of 10. But so did an unlabelled camera that shared the night, which
nothing else can move, and 21 cases of `test_selection.py` failed. The change was dropped. A comparison with the camera's earlier frames is
untried. It cannot help after a boot, when there are none, or in a drift that changes only the labels.
