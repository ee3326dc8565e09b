# A live error omitted labels that came 60 to 70 s after the previous ones

**Found by.** An independent test of [the fix for late labels](live-error.md) (a model).

**Symptom.** Two batches of 200 labels for an earlier version, 60.5 s apart, counted as 200.

**Cause.** The box's counts expired and started again between two reports, and the replica subtracted the old counts from the new.

**Fix.** Each entry has a generation, and a replica subtracts only counts of the same one.

**Test.** `test_counts_that_expire_and_restart_between_two_reports_are_added`.
