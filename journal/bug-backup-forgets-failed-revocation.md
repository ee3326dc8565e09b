# A routine `backup` deleted the intent of a failed `revoke`

**Found by:** Independent tests of access control and of the operator's tools (models).

**How it showed:** `status` stopped naming the command, and the credential worked after a restore.

**Cause:** Resolving an intent removed it, whatever the outcome.

**Fix:** The intent of a revocation that had no effect stays until the box is revoked or enrolled.

**Cost:** Each later command warns, and sends one more request.

**Test:** `tests/coordinator/api/test_intents.py::test_later_command_cancels_a_delayed_one`
