# One slow clock deleted frames that were seconds old

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** Frames of a boot with no coverage and a clock two days behind were deleted at the next boot.

**Cause.** The box's clock alone dated them, and both clocks then agreed on their age.

**Fix.** The uptime's file keeps the last wall time and the kernel's boot id. A clock that is behind that time, or did not
advance across a reboot, dates nothing until a coordinator answers. Distrusting every unconfirmed date was rejected: each boot
without coverage would keep frames past their expiry.

**Cost.** After a reboot of under a minute and no coverage until the next, frames age only by uptime. A slow clock on a box that
never saved the time is not noticed.

**Test.** `test_unconfirmed_date_counts_only_if_the_clock_ran`
