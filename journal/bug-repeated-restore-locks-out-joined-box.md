# A repeated `restore` locked out the boxes of a token that was revoked before it

**Found by:** An independent test of the fixes to access control (a model).

**How it showed:** A box joined after the backup, and its token was revoked. After one `restore` it
returned. After two it got 403, and needed `enroll`.

**Cause:** The directory recorded a revocation with no order. `restore` dated it with the directory's
latest restore, which the first command had just set. The
[fix for unlisted boxes](bug-restore-hides-tokens-boxes.md) introduced this.

**Fix:** The replica's reply gives the number of the last restore before the revocation, and the
directory records it. A record of 0.5.0 or of an interrupted command has none, so the first restore
gives it the highest earlier number that it knows, and stores that.

**Cost:** Two additive fields in a token's summary, and `operator/join-token-revocation-versions/`.
A record with no number is dated too late if 0.5.0 restored the fleet after it, so a box whose join
a restore lost then needs `enroll`. The other error would admit a thief.

**Test:**
`tests/security/test_joins.py::test_box_that_its_tokens_revocation_listed_returns_after_two_restores`
