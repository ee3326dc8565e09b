# No number could restore a backup after `--first-version 10^12`

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** Every number was too low or too high.

**Cause:** The limit was waived only above itself.

**Fix:** It is waived from half of itself. If an earlier restore is far ahead of the clock, the
default is its number plus the Unix time, which exceeds every version since.

**Cost:** None.

**Test:**
`tests/coordinator/test_restore_sources.py::test_backup_can_be_restored_again_after_the_largest_first_version`
