# A suspend moved the dates of earlier swaps

**Found by:** independent test of suspected faults (a model).

**How it showed:** After an emulated suspend of 8 hours, `mirabel served` named a version during it
and none before it.

**Cause:** The monotonic clock stops in a suspend, which looked like a correction of the wall clock.

**Fix:** The agent detects it with `CLOCK_BOOTTIME`, and logs a gap with its duration.

**Cost:** Such an entry has one more field, which 0.3.0 ignores.

**Test:**
`tests/box/storage/test_swap_log.py::test_suspend_is_a_gap_and_moves_no_earlier_swap`.
