"""What a command, a restore or a replica with no quorum has no way to know."""

import asyncio

import pytest

from mirabel.cluster.backups import write_backup
from mirabel.cluster.change_records import ChangeRecords
from tests.support.coordinators import restore_replica, run_embedded_replica


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        yield replica


async def read_box_states(replica):
    return {box.id: box.state for box in await asyncio.to_thread(replica.operator.list_boxes)}


@pytest.mark.xfail(
    reason="a record of 0.3.0 does not say whether its command was enroll or revoke",
    strict=True,
    raises=AssertionError,
)
async def test_box_that_an_earlier_release_revoked_is_listed_as_revoked(replica, tmp_path):
    await replica.send_request("POST", "/v1/admin/revoke/box-a")
    _, generation = await replica.send_request("GET", "/v1/admin/generation/box-a")
    ChangeRecords(replica.operator.config_file).write_box("box-a", int(generation))
    await restore_replica(replica, tmp_path / "backup.zip")
    assert await read_box_states(replica) == {"box-a": "revoked"}
