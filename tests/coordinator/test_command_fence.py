"""The round that a command has fenced is skipped, unless the command stops before its swap."""

import asyncio

import pytest

from mirabel.coordinator import round_timer
from mirabel.coordinator.protocol import operations
from mirabel.coordinator.protocol.command_blobs import CommandBlobs
from mirabel.wire.operator import LEASE_BODY_PATH, LEASE_HEADER
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas

pytestmark = pytest.mark.cluster


def delay_commands_after_fence(monkeypatch, delay_s):
    """Return an event that is set once a command has fenced its round."""
    is_fenced, collect_inventory = asyncio.Event(), operations.collect_inventory

    async def collect_and_sleep(*arguments, **options):
        inventory = await collect_inventory(*arguments, **options)
        is_fenced.set()
        await asyncio.sleep(delay_s)
        return inventory

    monkeypatch.setattr(operations, "collect_inventory", collect_and_sleep)
    return is_fenced


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_slow_rollback_skips_the_open_round(tmp_path, monkeypatch, replica_count):
    delay_commands_after_fence(monkeypatch, 4 * round_timer.CHECK_INTERVAL_S)
    async with run_embedded_replicas(tmp_path, replica_count) as replicas:
        await asyncio.to_thread(replicas[0].operator.resume_fleet)
        for index, replica in enumerate(replicas):
            await replica.send_upload(replica.create_upload("box-a", 2 * index + 1, index + 1))
            await replica.send_request("POST", "/v1/admin/rollback/1", url=replica.urls[index])
            manifests = await asyncio.to_thread(replica.operator.list_manifests, 2 * index)
            assert [item.reason for item in manifests] == ["rollback", "rollback to version 1"]
            assert [item.box_id for item in manifests[0].rejected] == ["box-a"]


async def test_round_of_a_cancelled_rollback_is_committed(tmp_path, monkeypatch):
    monkeypatch.setattr(round_timer, "COMMAND_SWAP_TIMEOUT_S", 1.0)
    is_fenced = delay_commands_after_fence(monkeypatch, 1000)
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await replica.send_upload(replica.create_upload("box-a"))
        request = asyncio.create_task(replica.send_request("POST", "/v1/admin/rollback/1"))
        await is_fenced.wait()
        request.cancel()
        manifest = await replica.fence_round(1, waits_for_deadline=True)
        assert [item.box_id for item in manifest.updates] == ["box-a"]


async def cancel_rollback_after_fence(replica, monkeypatch):
    with monkeypatch.context() as patch:
        is_fenced = delay_commands_after_fence(patch, 1000)
        request = asyncio.create_task(replica.send_request("POST", "/v1/admin/rollback/1"))
        await is_fenced.wait()
        request.cancel()


async def test_fence_of_a_retry_restarts_the_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(round_timer, "COMMAND_SWAP_TIMEOUT_S", 6.0)
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await cancel_rollback_after_fence(replica, monkeypatch)
        await asyncio.sleep(3.5)
        delay_commands_after_fence(monkeypatch, 3.5)
        await replica.send_request("POST", "/v1/admin/rollback/1")
        manifests = await asyncio.to_thread(replica.operator.list_manifests, 0)
        assert manifests[0].reason == "rollback"


async def test_slow_retry_of_a_rollback_skips_the_open_round(tmp_path, monkeypatch):
    replicate_blobs = CommandBlobs.replicate_blobs

    async def replicate_and_sleep(*arguments):
        await replicate_blobs(*arguments)
        await asyncio.sleep(10.0)

    monkeypatch.setattr(round_timer, "COMMAND_SWAP_TIMEOUT_S", 5.0)
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await replica.send_upload(replica.create_upload("box-a"))
        await cancel_rollback_after_fence(replica, monkeypatch)
        monkeypatch.setattr(CommandBlobs, "replicate_blobs", replicate_and_sleep)
        status, _ = await replica.send_request("POST", "/v1/admin/rollback/1")
        manifests = await asyncio.to_thread(replica.operator.list_manifests, 0)
        assert (status, manifests[0].reason, manifests[0].updates) == (200, "rollback", ())


async def test_round_stays_undecided_while_the_body_of_a_retry_arrives(tmp_path, monkeypatch):
    async with run_embedded_replica(tmp_path) as replica:
        await cancel_rollback_after_fence(replica, monkeypatch)
        monkeypatch.setattr(round_timer, "COMMAND_SWAP_TIMEOUT_S", 0.0)
        headers = {"Authorization": f"Bearer {replica.issue_credential('operator', 'operator')}"}
        url = f"{replica.urls[0]}/v1/admin/publish"
        async with replica.session.get(url, headers=headers) as response:
            headers[LEASE_HEADER] = response.headers[LEASE_HEADER]
        await replica.send_request("POST", LEASE_BODY_PATH, headers=headers, data=b"part")
        await asyncio.to_thread(replica.operator.resume_fleet)
        await asyncio.sleep(8 * round_timer.CHECK_INTERVAL_S)
        assert not await asyncio.to_thread(replica.operator.list_manifests, 0)


async def test_resume_does_not_restart_the_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(round_timer, "COMMAND_SWAP_TIMEOUT_S", 5.0)
    async with run_embedded_replica(tmp_path) as replica:
        await cancel_rollback_after_fence(replica, monkeypatch)
        await asyncio.sleep(5.0)
        await asyncio.to_thread(replica.operator.resume_fleet)
        async with asyncio.timeout(4.5):
            while not await asyncio.to_thread(replica.operator.list_manifests, 0):
                await asyncio.sleep(0.05)
