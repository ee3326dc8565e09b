# A report of another boot replaced a box's status and demand

**Found by.** A reading of the journal against the code (a model)

**Symptom.** After a reboot, `boxes` showed a delayed report of the earlier boot until the next one. Of two boxes with
one id, the controller counted only the last to report.

**Cause.** Boot ids have no order, so the last report to arrive was the box's row.

**Fix.** A report's arrival less its uptime dates its boot. An earlier boot's counts are added, and the row then returns
to the newest boot, unless that is overdue. If the earlier boot made its report after the newest had started, they are
two boxes, and the second's demand is held beside the row. A third box with that id shares the second's entry. Only
reports whose boot differs take this path.

**Test.** `tests/coordinator/monitoring/test_boots.py`.
