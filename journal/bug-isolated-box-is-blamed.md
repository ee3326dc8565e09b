# `explain` told operators to check the labels and cameras of healthy boxes

**Found by** an independent test of the fixes of learning (a model).

**Symptom.** The last boxes of a drift continue its variant in private, and got that advice with the note `isolated`.

**Cause.** The text named only one of the note's causes.

**Fix.** It says that fewer than three boxes shared the drift, and names both causes. The notes `isolated` and `norm_clipped` are true, and stay.

**Cost.** None.

**Test.** `tests/coordinator/api/test_inventory.py::test_explanation_describes_the_note_of_an_update`
