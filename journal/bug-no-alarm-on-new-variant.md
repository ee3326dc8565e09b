# A new variant raised no alarm

**Found by** a review of the project's journal (a model).

**How it showed.** A rise in error from 10% to 70% raised no alarm until the variant's next step, which a freeze or an
outage delays without a limit.

**Cause.** A new variant states no error rate, and the detector then expected every answer to be wrong.

**Fix.** Until the variant states a rate, the box estimates it from its own labels, as it does for a task without gate
data.

**Cost.** None measured.

**Tests.** `tests/learning/test_selection.py::test_drift_in_the_first_round_of_a_variant_raises_an_alarm`.
