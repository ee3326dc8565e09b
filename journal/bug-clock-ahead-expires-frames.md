# A clock that was days ahead at boot deleted the stored frames

**Found by.** An independent test of the box (a model).

**Symptom.** The frames were gone before the clock was corrected.

**Cause.** The store deleted overdue frames as soon as it opened.

**Fix.** It waits a sixteenth of `expiry_s`, and opens a segment so that the next boot does not wait again.

**What remains.** A clock that stays ahead still expires them, and no rule can prevent that on a box without coverage.
Take a bus that was parked for a week, and one whose clock jumped a week overnight. Their files, clock readings and
requests are equal, so they act alike. The first must delete its frames, by `expiry_s`, and the second must keep them.
Deletion wins, because the frames show passengers. `test_clock_that_is_a_week_ahead_expires_no_frame` is the second
bus, and the uncorrected cases of the test below are the first.

**Cost.** A box that was off keeps overdue frames for up to 90 more minutes by default.

**Test.** `test_clock_that_is_a_week_ahead_has_time_to_be_corrected`.
