# The `backup` of 0.4.0 omitted state of upgraded replicas

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** It succeeded, and the restored fleet lacked `shares_small_steps`, its rollout and
its join tokens.

**Cause:** The command decodes the index into its own type and encodes it again, which drops unknown
fields.

**Fix:** The replica puts a copy of the index into `last_reports`, which every release saves
unchanged, and a restore reads that. A format that old commands refuse was rejected: it would also
stop the nightly backups of 0.5.0, whose requests are the same.

**Cost:** A backup has its index twice.

**Test:**
`tests/coordinator/test_restore_sources.py::test_fields_that_an_older_backup_command_drops_are_restored`
