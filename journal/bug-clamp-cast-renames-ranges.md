# An INT8 model with an integer `clamp` loses INT8 at the upgrade (open)

**Found by** an independent test of [the fix for `clamp`](bug-wrongly-exported-operators.md) (a model).

**Symptom.** 0.3.0 served a module with `count.clamp(min=1.0).float()` in INT8. The upgraded box logs `serving_in_fp32` (2 of 2 runs). No answer was wrong.

**Cause.** A regression. The added `Cast` node renumbers later ones, and stored ranges use those names.

**Not fixed.** The cast stays, since answers can be wrong without it. Keeping the numbering was not tried.

**Test.** `test_int8_ranges_of_0_3_0_stay_valid_after_a_clamp_of_a_count` is expected to fail.
