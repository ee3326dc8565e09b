# A database whose check is paused counts as intact (open)

**Found by.** An independent test of [the fix for a killed check](bug-killed-check-counts-as-intact.md) (a model).

**Symptom.** One replica was damaged, one was down, and one was intact and lagged. The etcd process that checked the damaged copy got SIGSTOP.
The damaged database then overwrote the intact one (2 of 2 runs). That replica's retained database stayed intact, but lacks the later writes.

**Cause.** After `HANG_TIMEOUT_S`, 30 s, `has_wrong_checksum` returns false, and the member starts unchecked.

**Not fixed.** No fix has been tried. The check could be repeated. Raising at every timeout could prevent the detection of files that cause a hang.

**Test.** `test_copy_whose_etcd_is_paused_does_not_count_as_intact` is expected to fail.
