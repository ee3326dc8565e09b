"""A command outlasts its client for longer than the fault model allows."""

import asyncio

from tests.coordinator.api.test_command_lifetime import CommitBarrier, acquire_lease
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a replica holds a command's lease for 15 s after its last renewal")
async def test_command_of_a_silent_client_ends_within_5_s(tmp_path, monkeypatch):
    async with run_embedded_replica(tmp_path) as replica:
        barrier, path = CommitBarrier(monkeypatch), "/v1/admin/rollback/1"
        lease = await acquire_lease(replica, path)
        request = asyncio.create_task(replica.send_request("POST", path, headers=lease))
        await barrier.is_reached.wait()
        is_cancelled = await barrier.is_cancelled_within(5)
        await request
    assert is_cancelled
