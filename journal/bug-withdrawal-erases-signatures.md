# One of a variant's last two boxes fell back to the stable model

**Found by** an independent test of the fixes to learning (a model), before their release.

**How it showed.** Two boxes continued a night variant in private. One got no labels for a round, and went from 12% to
76% wrong, although the public night variant was still offered.

**Cause.** A private variant goes only to its latest contributors. The box treated the withdrawal as evidence from
labels, and erased the signatures that would have led it back to the public variant.

**Fix.** A withdrawal keeps the signatures of the remaining models.

**Cost.** None. A box with no signature for the public variant, as after a reboot, still needs labels to find it.

**Test.** In `tests/learning/test_selection.py`:
`test_a_box_that_loses_a_private_variant_returns_to_its_public_parent_with_no_label`.
