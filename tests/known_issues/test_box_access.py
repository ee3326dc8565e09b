"""What a new box can still read."""

import asyncio

from mirabel.coordinator.box_commands import BoxCommands
from tests.coordinator.api import test_small_fleet_steps as small_fleet_steps
from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_small_fleet_steps import commit_step, list_download_statuses
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a new box must serve the current model, which is version 1 plus every step")
async def test_new_box_cannot_download_the_step_of_a_single_box(replica):
    await replica.send_upload(replica.create_upload("first"))
    manifest = await replica.decide_round(1)
    path = f"/v1/models/{manifest.model_digest}"
    status, _ = await replica.send_request("GET", path, "second", "box")
    assert status != 200


@mark_known_issue("every box must serve the current model, before and after a rollback")
async def test_rollback_does_not_reveal_the_step_of_a_single_box(replica):
    parent_digest, child_digest = [await commit_step(replica, "a") for _ in range(2)]
    child_status, _ = await list_download_statuses(replica, "new", child_digest)
    await asyncio.to_thread(replica.operator.roll_back, 2)
    parent_status, _ = await list_download_statuses(replica, "new", parent_digest)
    assert (child_status, parent_status) != (200, 200)


@mark_known_issue("release 0.3.0 does not record whether the box that it revokes has reported")
async def test_box_that_0_3_0_revoked_counts_without_its_report(replica, tmp_path, monkeypatch):
    revoke_box = BoxCommands.revoke_box
    monkeypatch.setattr(BoxCommands, "revoke_box", lambda *arguments: revoke_box(*arguments[:3]))
    await small_fleet_steps.test_revoked_box_counts_if_a_restore_lost_its_report(
        replica, tmp_path, is_revoked_first=True
    )
