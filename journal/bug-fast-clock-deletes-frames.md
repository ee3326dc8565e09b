# One fast clock deleted frames that were seconds old

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box restarted with no coverage and a clock two hours fast. With an `expiry_s` of 320, all 100 frames were gone
at an age of 33 s. 0.5.0 kept them.

**Cause.** An unreleased change let the box's clock expire frames alone, if no coordinator answered within 10 minutes of a boot.
It was meant for a bus that was parked and boots with no coverage, whose frames stay until a coordinator answers or its uptime
reaches `expiry_s`. With one clock, a long stop and a fast clock look the same.

**Fix.** That change is undone. A deletion is final, while the parked bus has already kept its frames for as long as it was off,
and deletes them within 5 s of a coordinator's first reply.

**Cost.** The parked bus is a known issue again: `test_parked_box_with_no_coverage_expires_its_frames`.

**Test.** `test_fast_clock_with_no_coverage_deletes_no_frame`
