# The report named the wrong promise and box

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** A box that was killed by hand broke P2, with a raw `urlopen` error. The summary of 214 late
requests named only the box that had 4. The cursor labelled second 46 as 0:47.

**Cause.** Every failure to recover belonged to P2, a violation named only its first case, and the cursor
rounded an interval's midpoint.

**Fix.** A box that does not answer at the end breaks P1, and the stores are still compared. A violation names
the three boxes with the most cases. The cursor truncates.

**Cost.** None. Older histories keep P2.

**Test.** `tests/harness/results/test_results.py::test_box_that_is_down_at_the_end_breaks_p1_and_not_p2`
