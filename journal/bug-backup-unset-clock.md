# Backup and restore crashed with an unset clock

**Found by.** An independent test of earlier testers' leads (a model).

**Symptom.** `ValueError: ZIP does not support timestamps before 1980`.

**Cause.** Each entry was dated by the clock.

**Fix.** Entries have a constant date.

**Cost.** None.

**Test.** `tests/coordinator/test_restored_state.py`: `test_backup_and_restore_need_no_clock`.
