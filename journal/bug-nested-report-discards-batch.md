# One box's reports discarded those of all others

**Found by:** An independent test of access control (a model).

**How it showed:** Reports with an unknown key of about 980 nested arrays made every box of a
gateway `silent`, with no log entry.

**Cause:** Such a report decodes or not by the depth of the caller's stack. The gateway accepted it,
and the replica refused the whole batch.

**Fix:** A gateway passes on the re-encoded report. A replica skips only a row that fails, and both
log a loss.

**Cost:** One encoding for each report.

**Test:** `tests/gateway/test_report_isolation.py`
