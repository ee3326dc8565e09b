# A dead box kept its rates, and was explained as making no attempt

**Found by** the review of 0.2.0's known faults.

**Symptom.** Its rates counted for 25 s. If it died within 25 s of a close, its reason stayed `no_attempt`.

**Cause.** Both waited for silence, and only a later report corrected a reason.

**Fix.** Rates end once the next report is 5 s overdue. `no_attempt` becomes `offline` once the box is silent
with no result for that round.

**Cost.** Rates still count for up to 15 s after the last report, since a box reports only every 10 s.

**Test.**
`tests/coordinator/monitoring/test_outages.py::test_box_that_died_just_before_the_close_is_corrected_to_offline`
