# A restore from a copy of the directory revived a retired secret

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** The retired secret worked again, and every rightful credential got 401. An
error's advice had led there.

**Cause:** Nothing showed which directory was the newer.

**Fix:** `retire` records the ids of the old keys, and a backup has those of its replica. A restore
refuses a directory that either shows to be out of date, for the secret and the authority.

**Cost:** If the newer directory is lost, the copy must rotate before it restores.

**Test:**
`tests/coordinator/test_restore_sources.py::test_directory_from_before_a_rotation_deploys_no_retired_key`
