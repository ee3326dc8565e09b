# `status` did not name an interrupted `rotate operator`

**Found by:** An independent test of access control (a model).

**How it showed:** It said only that the credential was replaced, which looks like a theft.

**Cause:** It failed before it read the intents.

**Fix:** The error includes them.

**Cost:** None.

**Test:**
`tests/coordinator/api/test_intents.py::test_status_names_an_interrupted_rotation_that_took_effect`
