# One fast clock deleted frames that were seconds old

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box restarted with no coverage and a clock two hours fast. With an `expiry_s` of 320, all 100 frames were gone
at an age of 33 s. 0.5.0 kept them.

**Cause.** An unreleased change let the box's clock expire frames alone, if no coordinator answered within 10 minutes of a boot.
It was meant for a bus that was parked and boots with no coverage, whose frames stay until a coordinator answers or its uptime
reaches `expiry_s`. With one clock, a long stop and a fast clock look the same.

**Fix.** That change is undone. A deletion is final, while the parked bus has already kept its frames for as long as it was off,
and deletes them within 5 s of a coordinator's first reply.

**The parked bus.** Its frames stay until it has coverage, for at most `expiry_s` of further uptime. No rule serves both cases: a stop of two days
and a clock that gained two days while the machine was off leave the same files and clocks.

**A second attempt, also undone.** It took the box's clock alone only after a change of the kernel's boot id, 10 minutes with no coverage,
14 hours past the expiry, and for a stop of under 90 days. An independent review (a model) rebooted a real box with a clock two days fast
and the default `expiry_s`. All 100 frames were gone at an age of 623 s, and their labels were `unknown`. A box with the right clock kept its own.
A reboot is when a hardware clock's error appears, so the boot id excludes few wrong clocks. The gain was small too: after a weekend the frames
are already a day overdue, and the rule deleted them earlier only by the rest of that boot's outage.

**Not built.** Encrypting doubtful frames to a key that only the coordinators have would keep them unreadable and recoverable. It needs a key exchange, and labels for them would be refused until then.

**Test.** `test_fast_clock_with_no_coverage_deletes_no_frame`, `test_wrong_clock_after_a_reboot_deletes_no_frame`.
The limit is `test_parked_box_with_no_coverage_expires_its_frames`.
