# A replaced operator's credential still committed a model

**Found by:** An independent test of access control (a model).

**How it showed:** A `publish` whose body arrived slowly committed 40 s after `rotate operator` had
returned. A revoked gateway's slow body was accepted likewise, and the lease routes checked only a
signature.

**Cause:** The credential was checked once, before the body.

**Fix:** Every write of a command swaps one of 32 fence keys, read before the credential is
confirmed, and the rotation advances all of them after its own write. Comparing the generation's own
key was rejected: the store has no comparison without a write, so each command would have failed the
rotation's precondition. A second check with no fence leaves a window as long as a pause. Gateways
are checked again after their body.

**Cost:** Two more linearizable reads for each command, and 32 new keys. A replica of 0.5.0 does not
check.

**Test:**
`tests/coordinator/api/test_replaced_credentials.py::test_write_that_is_delayed_past_the_rotation_fails`
