"""Pruning releases version 1, although a withheld published model has its backbone."""

import asyncio

import pytest

from mirabel.common.files import compute_digest
from mirabel.learning.model.spec import TaskSpec
from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_publishing import run_command, write_model
from tests.coordinator.api.test_small_fleet_steps import (
    commit_step,
    list_download_statuses,
    publish_with_same_backbone,
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("only the version directly before a gap is withheld, and not its source")
async def test_source_of_a_retained_published_model_stays_withheld(replica, monkeypatch):
    monkeypatch.setattr("mirabel.coordinator.protocol.records.RETAINED_VERSION_COUNT", 5)
    source = compute_digest(await asyncio.to_thread(replica.operator.download_model, 1))
    await publish_with_same_backbone(replica, 1)
    _, canary_file = write_model(replica, "canary", TaskSpec("doors", 2))
    await run_command(replica, "publish", canary_file, "--canary", "depot=north", "--force")
    for box_ids in ("a", "ab", "ab"):
        await commit_step(replica, box_ids)
    if (status := (await list_download_statuses(replica, "b", source))[0]) != 404:
        pytest.fail(f"status before pruning = {status}, expected 404")
    for _ in range(4):
        await commit_step(replica, "ab")
    assert (await list_download_statuses(replica, "b", source))[0] == 404
