# `versions --since` omitted a restore's commit

**Found by** an independent test of the operator's tools (a model).

**How it showed.** The list had only skipped rounds, although the version had changed.

**Cause.** Every replica must write the same manifest for a restore, so it had no time.

**Fix.** `restore` writes its own time into its copy of the backup's index.

**Cost.** None.

**Tests.** `tests/coordinator/test_restored_state.py::test_commit_of_a_restore_has_the_time_of_the_command`.
