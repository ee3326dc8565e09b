# A member that hung on a damaged database was never replaced

**Found by.** An independent test of the fixes to the replicas (a model), which damaged etcd's pages at random.

**Symptom.** A flipped bit in a page's overflow count made etcd hang at its start. The replica restarted it every
15 s and stayed unready.

**Cause.** [The fix for cut links](bug-cut-link-discards-log.md) stopped counting a failure to catch up as damage.

**Fix.** After that failure the replica runs a copy of the files alone, which needs no network. The files are
damaged if the copy gives no answer for 30 s while an empty member runs.

**Cost.** A member behind a cut link copies its files at each restart. A hung one is replaced after about 45 s.

**Test.** `test_member_that_hangs_on_its_files_is_replaced` in tests/coordinator/consensus/test_replacement.py.
