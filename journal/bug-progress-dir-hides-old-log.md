# Adding `progress_dir` with the upgrade made intact disks look lost

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** All three replicas waited for a restore.

**Cause:** The import looked for etcd's log of 0.4.0 only in `progress_dir`.

**Fix:** It looks in `data_dir` too.

**Cost:** None.

**Test:**
`tests/coordinator/consensus/test_etcd_import.py::test_log_is_found_although_progress_dir_was_added_with_the_upgrade`
