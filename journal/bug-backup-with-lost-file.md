# One lost old file prevented every backup

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** After one bit of version 1 was flipped on a single replica, rounds went on and every `backup`
failed.

**Cause.** The backup needed every blob of the catalog.

**Fix.** It omits what no reachable replica has, with whatever needs it, and names those files. It still fails
if the current version needs one. A replica serves version 1 from `initial_model_file` if the digests match.

**Cost.** The first lost file takes 15 s of retries, and each further one 1 s.

**Test.** `tests/coordinator/test_backup.py`: `test_backup_omits_and_names_lost_files_of_old_versions`.
