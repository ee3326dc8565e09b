# A database whose check was paused counted as intact

**Found by.** An independent test of [the fix for a killed check](bug-killed-check-counts-as-intact.md) (a model).

**Symptom.** One replica was damaged, one was down, and one was intact and lagged. The etcd process that checked the damaged copy got SIGSTOP.
The damaged database then overwrote the intact one (2 of 2 runs). That replica's retained database stayed intact, but lacks the later writes.

**Cause.** After `HANG_TIMEOUT_S`, 30 s, `has_wrong_checksum` returned false, and the member started unchecked.
`do_files_cause_hang` had the opposite mistake: it took the same pause for damage.

**Fix.** A check that times out is repeated, and the member stays stopped. A copy that a signal stops is killed within a second,
which counts as neither intact nor damaged.

**Cost.** Files that really cause a hang are checked again and again, with `cannot run etcd`, until the peers have a quorum and none is being rebuilt.
The member then starts, and is [replaced as before](bug-hung-member-never-replaced.md).

**Test.** `test_copy_whose_etcd_is_paused_does_not_count_as_intact` and `test_copy_whose_etcd_is_paused_does_not_count_as_damaged`.
