# A mislabelling box stayed on a private variant with a healthy one

**Found by** an independent test of averaging (a model).

**How it showed.** Two boxes shared a private variant, and one got wrong labels. It kept half of the weight, and the
other went from 4% to 32% wrong.

**Cause.** Private variants were never split. Likewise, boxes with certain alarms in one round were pooled even if
their updates had nothing in common.

**Fix.** An alarmed group leaves a private variant unless it is all of that variant's boxes. It has at most two
founders, so the new variant is private too. A certain box that disagrees with its group founds its own. Two existing
tests asserted the old rules, and changed with them.

**Cost.** More private variants; a larger group still takes their numbers. Very short updates of one drift can disagree:
with 6 s rounds on busy cores, three healthy founders were split in one of four runs.

**Tests.** In `tests/learning/test_closing.py`: `test_a_box_that_alarms_leaves_the_private_variant_to_the_other_box`,
`test_a_certain_box_that_disagrees_with_the_founders_is_isolated`.
