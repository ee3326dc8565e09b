# `small-steps on` ended an image's token for good

**Found by:** An independent test of access control (a model).

**How it showed:** The token was listed as valid, admitted no box, and no command repaired it.

**Cause:** Only its creation could accept small steps.

**Fix:** `--renew` takes `--accept-small-steps`. Such a token is listed as suspended, and
`small-steps on` names it.

**Cost:** None.

**Test:** `tests/security/test_joins.py::test_renewal_accepts_small_steps_for_an_existing_token`
