# `mirabel served` named a version for all times since 1970

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** After a clock correction that followed more than 32 swaps, one period spanned 57
years. With a full disk, swaps were missing.

**Cause:** Only the 32 swaps in shared memory were dated again, or written late.

**Fix:** The reader dates a boot's entries back from its last one by their uptime, where they
disagree by over 10 s. The agent queues the entries that it cannot write.

**Cost:** None.

**Test:**
`tests/box/storage/test_swap_log.py::test_late_clock_correction_dates_the_whole_boot`.
