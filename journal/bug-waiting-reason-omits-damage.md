# A damaged replica that waited for a silent one did not report its damage

**Found by.** An independent test of the rebuild of damaged databases (a model).

**Symptom.** Of five replicas one was down and two had damaged databases. Those two reported `cannot prove that the disk is
current`, for which the runbook offers `trust-disk`. That command refuses a damaged disk.

**Cause.** The wait for a silent peer had one message, whether the disk was unproven or had a known defect.

**Fix.** The message names any defect, and the runbook has a row for it.
[The wait itself](bug-rebuild-overwrites-intact-databases.md) remains a known issue.

**Test.** `test_wait_for_a_silent_peer_names_the_defect`.
