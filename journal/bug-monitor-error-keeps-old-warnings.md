# An error in the monitor left old warnings as current

**Found by.** A reading of the journal against the code (a model)

**Symptom.** While the update of the status kept failing, `status`, the page and the metrics showed the last result,
which could be no warning at all.

**Cause.** The task was restarted, but nothing replaced its output.

**Fix.** The error replaces the warnings, and the replica's own status still reaches the page and the metrics.

**Test.** `test_lasting_error_in_the_monitor_does_not_leave_old_warnings_as_current`.
