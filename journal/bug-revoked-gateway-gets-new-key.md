# A rotation issued a revoked gateway a new key

**Found by:** An independent test of access control (a model).

**How it showed:** `rotate authority --step promote` listed a stolen gateway's new key and
certificate for deployment.

**Cause:** It issued one for every gateway's directory.

**Fix:** It skips a gateway whose revocation the directory has recorded or begun.

**Cost:** None.

**Test:** `tests/security/test_rotation_order.py::test_revoked_gateway_gets_no_new_key`
