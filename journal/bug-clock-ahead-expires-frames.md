# A clock that was days ahead at boot deleted the stored frames

**Found by.** An independent test of the box (a model).

**Symptom.** The frames were gone before the clock was corrected.

**Cause.** The store deleted overdue frames as soon as it opened.

**Fix.** It waits a sixteenth of `expiry_s`, and opens a segment so that the next boot does not wait again. A clock
that stays ahead gives the same readings and files as a parked bus, whose frames must be deleted, so that remains.

**Cost.** A box that was off keeps overdue frames for up to 90 more minutes by default.

**Test.** `test_clock_that_is_a_week_ahead_has_time_to_be_corrected`.
