"""What a new or revoked box can still read."""

import contextlib

from mirabel.coordinator.access import AccessControl
from mirabel.security.credentials import AuthenticationError
from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.test_access import BOX, HEADER, SECRET
from tests.coordinator.test_access import store as store
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a new box must serve the current model, which is version 1 plus every step")
async def test_new_box_cannot_download_the_step_of_a_single_box(replica):
    await replica.send_upload(replica.create_upload("first"))
    manifest = await replica.decide_round(1)
    path = f"/v1/models/{manifest.model_digest}"
    status, _ = await replica.send_request("GET", path, "second", "box")
    assert status != 200


@mark_known_issue("reports and downloads are checked against a cache that is up to 1 s old")
async def test_replaced_credential_is_refused_at_once_on_another_replica(store):
    issuer, other = AccessControl(SECRET, store), AccessControl(SECRET, store)
    await other.refresh_cache()
    await issuer.enroll(BOX.name, "box")
    with contextlib.suppress(AuthenticationError):
        assert await other.authenticate(HEADER, "box") != BOX
