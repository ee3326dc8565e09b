# Other local users could read single boxes' updates

**Found by:** An independent test of access control (a model).

**How it showed:** A replica's `spool/` had mode 755.

**Cause:** Only the systemd unit protected it.

**Fix:** The directory is created with mode 700.

**Cost:** None.

**Test:** `tests/coordinator/storage/test_spool.py::test_no_other_user_can_read_the_spool`
