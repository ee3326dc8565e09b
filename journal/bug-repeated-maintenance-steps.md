# Minor faults of the maintenance commands

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A repeated `rotate --step retire` failed and advised `add`. An `up` that was interrupted while it
wrote its files left a directory that it refused. `viewer-credential` had no `--json`, and the runbook did not
say how to write a new set of replicas.

**Cause.** `retire` deletes the pending key that it needs, and provisioning did not clean up.

**Fix.** `retire` succeeds if only one key is left. Provisioning removes the directories that it created if it
fails or is interrupted; after SIGKILL [the next attempt does](bug-killed-provisioning.md). The option and the steps were added.

**Cost.** None.

**Test.** `tests/cluster/test_repeated_steps.py`, and `test_viewer_credential_is_printed_as_json`.
