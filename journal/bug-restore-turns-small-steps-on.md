# A restore and `up` undid `small-steps off`

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** After the restore of a backup of 0.4.0, `up` turned the setting on.

**Cause:** The recorded `off` was stored only if the backup's setting was on, and `up` took no
setting for no choice.

**Fix:** A recorded `off` is always stored.

**Cost:** None.

**Test:**
`tests/coordinator/test_restore_sources.py::test_small_steps_stay_off_after_a_backup_that_stores_no_setting`
