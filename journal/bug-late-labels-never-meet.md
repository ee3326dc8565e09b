# Three boxes with late labels never trained them in one round

**Found by** an independent test of labels and the box's storage (a model).

**Symptom.** With 40, 40 and 5 late labels on three boxes, none was trained on in 20 rounds.

**Cause.** The first two used even rounds and the third only turns. Leaving the late labels counted as a new drift, so the first two skipped every turn.

**Fix.** Only a drift of the box's own cameras postpones a turn.

**Test.** `test_box_that_leaves_its_late_labels_may_take_that_round_s_turn`.

**Cost.** None.
