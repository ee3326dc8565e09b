# A restore gave a later box a model from before a small step

**Found by:** An independent test of access control (a model).

**How it showed:** The difference of the box's two models was the step of two other boxes.
`rollback` would have asked.

**Cause:** `restore` had no such check.

**Fix:** If small steps were on at or after the backup, the directory has turned them off, and it
knows of a later box or a token, `restore` needs `--accept-small-steps`.

**Cost:** That option, in those cases.

**Test:**
`tests/coordinator/test_restore_sources.py::test_restore_that_shows_a_later_box_small_steps_needs_a_confirmation`
