"""What a new box can still read."""

from tests.coordinator.api.conftest import replica as replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a new box must serve the current model, which is version 1 plus every step")
async def test_new_box_cannot_download_the_step_of_a_single_box(replica):
    await replica.send_upload(replica.create_upload("first"))
    manifest = await replica.decide_round(1)
    path = f"/v1/models/{manifest.model_digest}"
    status, _ = await replica.send_request("GET", path, "second", "box")
    assert status != 200
