# A parked box with no coverage kept its frames for another day

**Found by.** An independent reading of the code and the journal (a model).

**Symptom.** After a weekend, frames stayed until a coordinator answered, or the uptime reached `expiry_s`.

**Cause.** Only two clocks together could expire a frame, so that one wrong clock deletes nothing.

**Fix.** With one clock, a long stop and a fast clock look the same, so one of the two rules must yield. A coordinator now has 10
minutes to contradict the box's clock. After that a plausible clock decides alone.

**Cost.** A clock that is fast by between `expiry_s` and a year deletes unlabelled frames early, if the box also has no coverage
for those 10 minutes. Frames stay on a box that is switched off.

**Test.** `test_parked_box_with_no_coverage_expires_frames_by_its_own_clock`
