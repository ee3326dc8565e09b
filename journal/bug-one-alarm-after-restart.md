# After the replicas restarted, one box's alarm started early commits

**Found by** an independent check of clients' records (a model).

**How it showed.** One box of six had an alarm and reported first. Two rounds ended early with one update each.

**Cause.** The rule knew only the boxes that had reported since the start, so it saw a fleet of one.

**Fix.** It also knows the boxes of the restored last reports and of the registry, and counts them for a quarter of a
period after the first report. A new box's report is saved within 2 s instead of 30 s.

**Cost.** If known boxes do not return, an onset directly after a start waits for that time. A box whose first
report came in the 2 s before every replica crashed may be unknown.

**Test.** `tests/coordinator/monitoring/test_outages.py::test_early_commits_count_the_known_boxes_after_a_restart`.
