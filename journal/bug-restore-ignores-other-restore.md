# A restore from a copy of the directory lowered the version

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** The version fell from 5,000,000,000 to the Unix time, and the box took no later
commit.

**Cause:** `--records-from` did not read that directory's own restore.

**Fix:** Its number is imported, and the new one must exceed it.

**Cost:** None.

**Test:**
`tests/coordinator/test_restore_sources.py::test_version_exceeds_that_of_another_directorys_restore`
