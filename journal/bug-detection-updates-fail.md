# No update of a model with a detection task was accepted

**Found by** an independent test of the rule for [each class's column](bug-one-box-trains-a-public-column.md) (a model), before any release had it.

**Symptom.** A replica raised `ValueError` for every upload, so no task of such a model learned.

**Cause.** `Model.view_head` returned a detection head's matrix as a flat vector. That was enough for its norm, but the norms of its columns need its shape.

**Fix.** The view has the matrix's shape.

**Test.** `test_rule_of_three_boxes_covers_each_column_of_a_detection_head`, and `tests/cli/test_detection.py` on real processes.
