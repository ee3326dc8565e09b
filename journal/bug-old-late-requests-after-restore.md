# After a restore, old late requests were reported as new

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A box had one late request after a backup. A restore over five minutes later showed it as `late` again.

**Cause.** The backup's report was the baseline of the box's counters, and the whole difference was dated to the restore.

**Fix.** The reports of a backup that is over five minutes old get a reserved boot id, which the saved file and the peers
keep. The box's next report then only sets the baseline.

**Cost.** After such a restore, late requests from before a box's first report are not in the fleet's figures.

**Test.** `tests/coordinator/monitoring/test_last_reports.py::test_late_requests_since_an_old_backup_are_not_new`.
