# A killed `init` or `up` left files that it then refused

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** After SIGKILL, or SIGTERM of `init`, the directory had to be emptied by hand.

**Cause.** Only an exception removed the incomplete files.

**Fix.** Provisioning locks the directory, and marks it with `.incomplete` while it writes. The next attempt
replaces the files only if that mark exists and the operator's configuration does not.

**Cost.** None.

**Test.** `test_provisioning_replaces_the_files_of_a_killed_attempt`.
