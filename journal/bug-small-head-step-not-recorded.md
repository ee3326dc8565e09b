# A head that one of three boxes trained was not recorded as a small step

**Found by** an independent test of the fixes to access control (a model).

**Symptom.** With small steps on, three boxes trained a model, and one of them alone a task's head. After `small-steps off`, a later box could download the versions around that step.

**Cause.** The replicas recognised a small step by the number of updates in its manifest, which says nothing of a head, a column or the running statistics.

**Fix.** The close applies the same rules with small steps on as with them off. Where one would have held a part back, the manifest has `has_small_part`.

**Test.** `test_head_that_one_of_three_boxes_trained_is_recorded_as_a_small_step` and `test_shared_step_of_one_boxs_column_is_marked`, in `tests/learning/test_head_privacy.py`.

**Cost.** A manifest has one more field. Rounds that an earlier release closed are still judged by their count, since their updates are gone.
