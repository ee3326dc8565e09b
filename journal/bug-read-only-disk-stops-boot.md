# A temporary file on a read-only disk stopped every boot

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** Nine of nine boots exited with 1, beside an intact model.

**Cause:** An error of the clean-up was fatal, and so was one of the model directory's fsync.

**Fix:** Both are logged, and the boot continues.

**Cost:** None.

**Test:**
`tests/box/storage/test_failed_disk.py::test_read_only_directory_with_a_temporary_file_opens`.
