# The runbook's rotation locked out every box at `retire`

**Found by:** An independent test of access control (a model).

**How it showed:** Credentials that were issued after `promote`, but before its deployment, stopped
working at `retire`. Every command succeeded.

**Cause:** A replica signs with its deployed first key, and no step checked the one before.

**Fix:** The command signs such a credential again with the promoted key, which every replica has
trusted since `add`. `promote` and `retire` ask each running replica for its keys, and `retire`
checks the credentials in the directory.

**Cost:** A new route, `/v1/replica/keys`. A script that runs the steps without deploying them is
refused.

**Test:** `tests/security/test_rotation_order.py`
