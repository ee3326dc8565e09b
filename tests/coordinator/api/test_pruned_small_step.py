"""See journal/bug-pruning-reveals-a-small-step.md."""

import asyncio

import pytest

from mirabel.learning.model.spec import TaskSpec
from tests.coordinator.api.test_publishing import run_command, write_model
from tests.coordinator.api.test_small_fleet_steps import commit_step, list_download_statuses


async def test_version_that_is_retained_for_a_canary_stays_withheld(replica):
    _, stable_file = write_model(replica, "stable")
    _, canary_file = write_model(replica, "canary", TaskSpec("doors", 2))
    digest = (await run_command(replica, "publish", stable_file, "--force"))["digest"]
    await run_command(replica, "publish", canary_file, "--canary", "depot=north", "--force")
    for box_ids in ("a", "ab", "ab"):
        await commit_step(replica, box_ids)
    if (status := (await list_download_statuses(replica, "b", digest))[0]) != 404:
        pytest.fail(f"status before pruning = {status}, expected 404")
    for _ in range(33):
        await asyncio.to_thread(replica.operator.roll_back, (await replica.get_open_round())[1])
    assert (await list_download_statuses(replica, "b", digest))[0] == 404
