"""A command and a close are competing swaps of the head, and neither waits for the other."""

import asyncio

import pytest

from mirabel.coordinator.protocol.commits import Committer
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.rounds import round_timer
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas

pytestmark = pytest.mark.cluster


def hold_commands(monkeypatch, wait):
    """Return an event that is set once a command has listed its round. It then runs `wait`."""
    is_reached, list_updates = asyncio.Event(), Rounds.list_updates

    async def list_and_wait(*arguments):
        digests = await list_updates(*arguments)
        is_reached.set()
        await wait()
        return digests

    monkeypatch.setattr(Rounds, "list_updates", list_and_wait)
    return is_reached


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_slow_rollback_skips_the_open_round(tmp_path, monkeypatch, replica_count):
    hold_commands(monkeypatch, lambda: asyncio.sleep(4 * round_timer.CHECK_INTERVAL_S))
    async with run_embedded_replicas(tmp_path, replica_count) as replicas:
        await asyncio.to_thread(replicas[0].operator.resume_fleet)
        for index, replica in enumerate(replicas):
            await replica.send_upload(replica.create_upload("box-a", 2 * index + 1, index + 1))
            await replica.send_request("POST", "/v1/admin/rollback/1", url=replica.urls[index])
            manifests = await asyncio.to_thread(replica.operator.list_manifests, 2 * index)
            assert [item.reason for item in manifests] == ["rollback", "rollback to version 1"]
            assert [item.box_id for item in manifests[0].rejected] == ["box-a"]


@pytest.mark.parametrize("is_retried", [False, True])
async def test_cancelled_rollback_leaves_its_round_open(tmp_path, monkeypatch, is_retried):
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await replica.send_upload(replica.create_upload("box-a"))
        with monkeypatch.context() as patch:
            is_reached = hold_commands(patch, asyncio.Event().wait)
            request = asyncio.create_task(replica.send_request("POST", "/v1/admin/rollback/1"))
            await is_reached.wait()
            request.cancel()
        await replica.send_upload(replica.create_upload("box-b", seed=1))
        await asyncio.sleep(4 * round_timer.CHECK_INTERVAL_S)
        assert not await asyncio.to_thread(replica.operator.list_manifests, 0)
        if is_retried:
            await replica.send_request("POST", "/v1/admin/rollback/1")
        manifest = await replica.end_round(1)
        listed = manifest.rejected if is_retried else manifest.updates
        assert [item.box_id for item in listed] == ["box-a", "box-b"]


async def test_rollback_that_a_close_overtakes_follows_it(tmp_path, monkeypatch):
    is_closed = asyncio.Event()
    is_reached = hold_commands(monkeypatch, is_closed.wait)
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await replica.send_upload(replica.create_upload("box-a"))
        request = asyncio.create_task(replica.send_request("POST", "/v1/admin/rollback/1"))
        await is_reached.wait()
        await replica.end_round(1)
        is_closed.set()
        assert (await request)[0] == 200
        manifests = await asyncio.to_thread(replica.operator.list_manifests, 0)
    assert [item.reason for item in manifests] == [None, "rollback", "rollback to version 1"]
    assert manifests[-1].model_digest != manifests[0].model_digest


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_box_that_is_revoked_during_the_close_is_not_counted(
    tmp_path, monkeypatch, replica_count
):
    commit_rounds, revoked_ids = Committer.commit_rounds, ["box-b"]

    async def commit_after_revocation(committer, *arguments):
        async def read_guard_and_revoke():
            guard = await arguments[-1]()
            if revoked_ids:
                await asyncio.to_thread(fleet.operator.revoke_box, revoked_ids.pop())
            return guard

        return await commit_rounds(committer, *arguments[:-1], read_guard_and_revoke)

    monkeypatch.setattr(Committer, "commit_rounds", commit_after_revocation)
    async with run_embedded_replicas(tmp_path, replica_count) as (fleet, *_):
        for index, box_id in enumerate(["box-a", "box-b"]):
            await fleet.send_upload(fleet.create_upload(box_id, seed=index))
        manifest = await fleet.decide_round(1)
    assert [item.box_id for item in manifest.updates] == ["box-a"]
    assert manifest.absent == {"revoked": ("box-b",)}
