# One stored report made restarted replicas forget every parked box

**Found by:** An independent test of access control (a model).

**How it showed:** After a restart the replicas logged a `RecursionError` each second and never
saved their reports again, even after the sender's revocation.

**Cause:** A report was stored in the box's own bytes, and one that could not be decoded failed the
whole table.

**Fix:** Stored reports are re-encoded, and one that cannot be decoded is skipped.

**Cost:** None beyond that of bug-nested-report-discards-batch.md.

**Test:**
`tests/gateway/test_report_isolation.py::test_restart_skips_only_the_saved_reports_that_it_cannot_decode`
