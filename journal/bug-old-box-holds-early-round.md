# One slow box of 0.4.0 held an early round for up to a period

**Found by:** An independent test of the fixes to rounds (a model).

**How it showed:** With one such box on 40 kbit/s beside three current ones, the early commit came
17 s after the round's end, against 2.3 s with a current box on that link.

**Cause:** The [wait for such a box](bug-old-box-on-slow-uplink.md) had an ordinary round's limit.

**Fix:** In an early round it ends after 10 s, the longest that such a round waits for any reason.
The same case then waited 10.1 s. A gateway also no longer takes a box with no drift for a slow one
because an early round, in which it was not due, was late.

**Rejected:** Giving a slow or unmeasured box a later end, so that it skips the early round. By its
source, that release trains whatever the end is, adds a label to the round's weight at the next step,
and resets that weight with the round. The labels that raised its alarm are so used before the round
becomes early, and a box that skips the round loses them too. A frozen directive stops its trainer,
but the labels that then arrive count in no round.

**Cost:** A box that needs more than 10 s still loses that round's labels, and the round has waited in
vain. Closing sooner needs each upload's progress at the replica, which only its gateway's process has.

**Not reproduced:** That a freeze marks every such box as slow. A frozen round keeps a whole period,
and a real box reported no late upload in a freeze of four periods.

**Test:** `test_round_waits_for_an_old_box_while_its_upload_progresses`, whose early case expected
120 s, and `test_late_early_round_marks_only_a_box_that_was_due_as_slow`.
