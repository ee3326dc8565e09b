# A mistyped `revoke` succeeded when it was repeated

**Found by.** An independent test of earlier testers' leads (a model).

**Symptom.** The second `revoke box-000` exited with 0. So did `revoke coordinator-0`.

**Cause.** Any stored generation counted as an enrollment, and a replica's `config.toml` as a box's.

**Fix.** The entry records that only `revoke` has named the id, and a replica's directory is skipped.

**Cost.** None.

**Test.** `tests/coordinator/api/test_command_lifetime.py`:
`test_unknown_id_stays_unknown_after_its_revocation`.
