"""What a command, a restore or a replica with no quorum has no way to know."""

import asyncio
import contextlib

import pytest

from mirabel.cluster.backups import write_backup
from mirabel.cluster.change_records import ChangeRecords
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from tests.support.coordinators import restore_replica, run_embedded_replica


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        yield replica


async def read_box_states(replica):
    return {box.id: box.state for box in await asyncio.to_thread(replica.operator.list_boxes)}


@pytest.mark.xfail(
    reason="a write cannot be withdrawn in the 5 s before it expires",
    strict=True,
    raises=AssertionError,
)
async def test_write_in_flight_ends_with_its_command(replica, monkeypatch):
    is_sent, is_applied, swap_entries = asyncio.Event(), asyncio.Event(), SqliteStore.swap_entries

    async def apply_after_cancellation(store, entries):
        if "v1/boxes/box-a" not in entries:
            return await swap_entries(store, entries)
        is_sent.set()
        try:
            await asyncio.Event().wait()
        finally:
            await swap_entries(store, entries)
            is_applied.set()

    monkeypatch.setattr(SqliteStore, "swap_entries", apply_after_cancellation)
    request = asyncio.create_task(replica.send_request("POST", "/v1/admin/revoke/box-a"))
    await asyncio.wait_for(is_sent.wait(), 30)
    request.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await request
    await asyncio.wait_for(is_applied.wait(), 30)
    assert await replica.send_request("GET", "/v1/admin/generation/box-a") == (200, b"0")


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


@pytest.mark.xfail(
    reason="only the lost disks, the other directory and the silent box know of the enrollment",
    strict=True,
    raises=AssertionError,
)
async def test_silent_box_that_another_directory_enrolled_survives_a_restore(replica, tmp_path):
    await replica.send_request("POST", "/v1/admin/enroll/box-a")
    await restore_replica(replica, tmp_path / "backup.zip")
    assert "box-a" in await read_box_states(replica)
