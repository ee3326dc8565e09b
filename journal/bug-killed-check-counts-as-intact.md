# A database whose check was killed counted as intact

**Found by** an independent test of the fix for a check on a full disk (a model).

**Symptom.** A replica with a damaged database started on a slow disk with 100 MB free, and overwrote a lagging peer's intact database.
A SIGKILL to the check's etcd process had the same effect on a healthy disk.

**Cause.** The copy filled the disk, the probe's write failed, and the replica killed the copy. A killed copy passed the check.

**Fix.** Only an exit that the files may have caused lets the member start. After any other, the check is repeated.

**Cost.** That member waits for space, or for its peers' quorum.

**Test.** `test_copy_that_is_killed_does_not_count_as_intact`.
