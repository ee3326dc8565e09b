# One fast clock deleted frames that were seconds old

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box restarted with no coverage and a clock two hours fast. With an `expiry_s` of 320, all 100 frames were gone
at an age of 33 s. 0.5.0 kept them.

**Cause.** An unreleased change let the box's clock expire frames alone, if no coordinator answered within 10 minutes of a boot.
It was meant for a bus that was parked and boots with no coverage, whose frames stay until a coordinator answers or its uptime
reaches `expiry_s`. With one clock, a long stop and a fast clock look the same.

**Fix.** That change is undone. A deletion is final, while the parked bus has already kept its frames for as long as it was off,
and deletes them within 5 s of a coordinator's first reply.

**The parked bus.** That left its frames for up to `expiry_s` of further uptime. No rule serves both: a stop of two days and a clock that gained two days
while the machine was off leave the same files and clocks. The rule now takes the box's clock alone only where a wrong one is unlikely:

- The kernel's boot id has changed. A restart of the program, as in the find above, follows no stop.
- No coordinator has answered for 10 minutes, and the clock has not been set forward since the start.
- The frames are 14 hours past their expiry, which covers a hardware clock in any local time.
- The stop was shorter than 90 days. A corrupt clock is usually wrong by years.

**Cost.** A clock that gains between 14 hours and 90 days while the machine is off deletes frames early, if the box then has no coverage.
A parked bus can keep them 14 hours too long: `test_parked_box_with_no_coverage_expires_its_frames_on_time`. A restart of the program after such a boot goes by uptime again.

**Not built.** Encrypting doubtful frames to a key that only the coordinators have would keep them unreadable and recoverable. It needs a key exchange, and labels for them would be refused until then.

**Test.** `test_fast_clock_with_no_coverage_deletes_no_frame`, `test_parked_box_with_no_coverage_expires_its_frames`, `test_wrong_clock_after_a_reboot_deletes_no_frame`.
