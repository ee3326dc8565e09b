# One slow box of 0.4.0 held an early round for up to a period

**Found by:** An independent test of the fixes to rounds (a model).

**How it showed:** With one such box on 40 kbit/s beside three current ones, the early commit came
17 s after the round's end, against 2.3 s with a current box on that link.

**Cause:** The [wait for such a box](bug-old-box-on-slow-uplink.md) had an ordinary round's limit.

**A fix that was undone:** 0.6.0 ended that wait after 10 s. A box that needed longer then lost the round's labels, and the round had
waited in vain. A loss is worse than a delay, so an early round again waits while such an upload progresses, for up to a period.
A gateway also no longer takes a box with no drift for a slow one
because an early round, in which it was not due, was late.

**Rejected:** Giving a slow or unmeasured box a later end, so that it skips the early round. By its
source, that release trains whatever the end is, adds a label to the round's weight at the next step,
and resets that weight with the round. The labels that raised its alarm are so used before the round
becomes early, and a box that skips the round loses them too. A frozen directive stops its trainer,
but the labels that then arrive count in no round.

**Why one of the two remains:** The box has used up its labels before it sends, and [no reply undoes that](bug-old-box-loses-rejected-labels.md).
They count only if this update does, and an update counts only in its own round. So the round either waits for the upload or loses them.

**Cost:** Until that box is upgraded, the repair of a drift that it shares waits for its link: 17 s at 40 kbit/s.

**Independent review (a model):** With a real box of 0.4.0 on a 48 kbit/s uplink, the first round of a drift committed 14.7 s late and counted its update.
A limit of 10 s would have lost it.

**Not reproduced:** That a freeze marks every such box as slow. A frozen round keeps a whole period,
and a real box reported no late upload in a freeze of four periods.

**Test:** `test_round_waits_for_an_old_box_while_its_upload_progresses`, `test_early_round_does_not_wait_for_an_old_box_that_it_then_omits`
and `test_late_early_round_marks_only_a_box_that_was_due_as_slow`. The delay is `test_early_round_is_not_delayed_by_an_old_box_on_a_slow_link`.
