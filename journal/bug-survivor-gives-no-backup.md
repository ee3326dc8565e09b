# `backup` saved nothing from a survivor that lacked only the newest model

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** With two disks lost just after a commit, the third had four intact versions, and
no command could get them out.

**Cause:** The head reaches a replica before its files, and a backup insisted on the current
version.

**Fix:** A backup without a majority ends at the newest complete version, and warns. If the head's
catalog is missing too, the replica uses the oldest that it has, since a later one may be of an
attempt that never committed.

**Cost:** None.

**Test:**
`tests/coordinator/test_unconfirmed_backup.py::test_survivor_that_lacks_the_newest_version_saves_the_one_before`
