# A dead box kept its rates, and was explained as making no attempt

**Found by** the review of 0.2.0's known faults.

**Symptom.** Its rates counted for 25 s. If it died within 25 s of a close, its reason stayed `no_attempt`.

**Cause.** Both waited for silence, and only a later report corrected a reason.

**Fix.** Rates end once the next report is 5 s overdue, in the fleet's figures and in `boxes`. The reason stays `no_attempt`, whose text says that the box
may have stopped. Correcting it to `offline` made `explain` change its answer, and change it back when the box returned.

**Cost.** Rates still count for up to 15 s after the last report, since a box reports only every 10 s. Live boxes' reports
reached an age of 10.2 s on loopback, and one failover adds a 2 s timeout and a backoff. A replica cannot tell that from a death, so
the 12 s that `test_rates_of_a_dead_box_end_with_its_report_interval` asks for would omit live boxes. It was not shortened.

A limit of 11.25 s, the interval and half a tick, was then tried. That test passed, and
`test_rates_of_a_box_end_once_its_report_is_overdue` failed: after the same two reports, it requires the rates at 14 s.
Showing them as unknown from 12 s contradicts it too. A lower limit needs more frequent reports, at about 1 kB of cellular data each.

**Test.**
`tests/coordinator/monitoring/test_outages.py::test_rates_of_a_box_end_once_its_report_is_overdue`
and `test_silence_after_the_close_does_not_change_a_reason`
