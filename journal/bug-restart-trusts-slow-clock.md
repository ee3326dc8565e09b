# A restart of the program made a box trust a clock that had stood still

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box with no real-time clock booted without coverage after two days, and its service restarted. The frames that it
then stored were deleted at the next start with coverage, at an age of 14 s.

**Cause.** The first start saved this boot's id with the uptime, so the second saw no reboot and dated frames by the slow clock.

**Fix.** The id is saved only once the clock is trusted or a coordinator has answered.

**Cost.** None beyond that of [the first fix](bug-slow-clock-deletes-frames.md).

**Test.** `test_unconfirmed_date_counts_only_if_the_clock_ran`, with restarts
