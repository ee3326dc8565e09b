# Repeating an upload gave 409 after its round was skipped

**Found by:** independent follow-up of suspected faults (a model).

**How it showed:** An upload got a receipt, `rollback` skipped its round, and the same upload then
got `round_closed`. Any rejected update behaved so.

**Cause:** The manifest had no digest for a rejected update, so a replica could not tell a repeat
from another update.

**Fix:** `rejected` records the digest. It is `null` in earlier manifests, and for an update that no
replica had at the close.

**Cost:** About 75 bytes for each rejected update in a manifest. Earlier releases ignore the field.

**Test:**
`tests/coordinator/api/test_uploads.py::test_a_rejected_upload_still_gets_its_receipt_when_it_is_repeated`.
