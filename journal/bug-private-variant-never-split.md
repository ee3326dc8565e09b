# A mislabelling box stayed on a private variant with a healthy one

**Found by** an independent test of averaging (a model).

**How it showed.** Two boxes shared a private variant, and one got wrong labels. It kept half of the weight, and the
other went from 4% to 32% wrong.

**Cause.** Private variants were never split.

**Fix.** An alarmed group leaves a private variant unless it is all of that variant's boxes. It has at most two
founders, so the new variant is private too. An existing test asserted the old rule, and changed with it. Isolating
a founder whose update disagrees with the others' [failed](variant-grouping.md#a-faulty-founder).

**Cost.** More private variants; a larger group still takes their numbers.

**Test.** `tests/learning/test_closing.py::test_a_box_that_alarms_leaves_the_private_variant_to_the_other_box`.
