"""A restored copy has the fleet's secret, and exchanges nothing with the original's replicas."""

import asyncio
import contextlib

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from mirabel.cluster.backups import write_backup
from mirabel.coordinator.api.peer_client import HEARTBEAT_PATH, decode_frame, encode_frame_header
from mirabel.coordinator.config import RestoreSettings
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.consensus.peers import PeerStatus
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


async def read_status(replica):
    return await asyncio.to_thread(replica.operator.get_replica_status, replica.config.address.url)


async def test_drill_at_a_stopped_replicas_address_does_not_change_the_fleet(tmp_path):
    async with run_embedded_replicas(tmp_path, 3) as (drill, *others):
        await asyncio.to_thread(write_backup, drill.operator, tmp_path / "backup.zip")
        await drill.stop()
        drill.config = replace(
            drill.config,
            data_dir=tmp_path / "drill",
            progress_dir=None,
            replicas=(drill.config.address,),
            etcd=None,
            restore=RestoreSettings(tmp_path / "backup.zip", 1000),
        )
        bootstrap_replica(drill.config)
        await drill.start(waits_for_health=False)
        await asyncio.sleep(2)  # eight heartbeats
        assert [(await read_status(item)).fleet.model.version for item in others] == [1, 1]
        assert "lost committed writes" not in str(await read_status(drill))


@contextlib.asynccontextmanager
async def serve_old_peer(config, cluster_suffix, head):
    """Answer as release 0.3.0, which checks no request. Yield the decoded requests by path."""
    requests, aware_senders = [], set()

    async def handle_request(request):
        # A real process misses at least one heartbeat from each peer while it starts.
        if (sender := request.headers["Authorization"]) not in aware_senders:
            if request.path == HEARTBEAT_PATH:
                aware_senders.add(sender)
            raise web.HTTPServiceUnavailable
        if request.path == "/v1/membership/status":
            flags = dict.fromkeys(("is_running", "has_quorum", "is_reset", "may_bootstrap"), False)
            status = PeerStatus(
                replica_id=config.id, cluster_suffix=cluster_suffix, attempt_id="a", **flags
            )
            return web.Response(body=msgspec.msgpack.encode(status))
        if request.path.startswith("/v1/replica/"):
            message, _ = decode_frame(await request.content.read(), object)
            requests.append((request.path, message))
        if request.path != HEARTBEAT_PATH:
            raise web.HTTPServiceUnavailable
        reply = message | {"head": head}
        reply.pop("cluster_id", None)
        return web.Response(body=encode_frame_header(reply))

    async with RawTestServer(handle_request, port=config.port) as server:
        yield requests
        server.runner.server.pre_shutdown()


@pytest.mark.parametrize("is_restored", [False, True])
async def test_peer_that_runs_0_3_0_is_accepted_only_with_the_same_restore_table(
    tmp_path, is_restored
):
    async with run_embedded_replicas(tmp_path, 3) as (stopped, running, _):
        index = await asyncio.to_thread(write_backup, running.operator, tmp_path / "backup.zip")
        head = index.head
        if is_restored:
            head = replace(head, sequence=1000, current=replace(head.current, version=1000))
        await stopped.stop()
        async with serve_old_peer(stopped.config, "-1000" * is_restored, head) as requests:
            await wait_until_async(lambda: len(requests) > 10)
            heartbeat = next(message for path, message in requests if path == HEARTBEAT_PATH)
            status, _ = await running.send_request(
                "POST",
                HEARTBEAT_PATH,
                stopped.config.id,
                "replica",
                data=encode_frame_header(heartbeat | {"head": head}),
                url=running.config.address.url,
            )
            assert status == (403 if is_restored else 200)
            assert (await read_status(running)).fleet.model.version == 1
            url = running.config.address.url
            await running.send_upload(running.create_upload("box-a"), [url])

            def has_received_state():
                return any(path != HEARTBEAT_PATH or item["head"] for path, item in requests)

            await wait_until_async(lambda: is_restored or has_received_state())
            assert has_received_state() != is_restored


async def test_restore_finishes_although_an_old_replica_ran_beside_it(tmp_path):
    async with run_embedded_replicas(tmp_path, 3) as replicas:
        await asyncio.to_thread(write_backup, replicas[0].operator, tmp_path / "backup.zip")
        for replica in replicas:
            await replica.stop()
            replica.config = replace(
                replica.config,
                data_dir=tmp_path / replica.config.id,
                restore=RestoreSettings(tmp_path / "backup.zip", 1000),
            )
            bootstrap_replica(replica.config)
            await replica.start(waits_for_health=False)
            await asyncio.sleep(1)  # four heartbeats

        async def read_final_status():
            status = await read_status(replicas[0])
            return status if status.ready or "lost committed" in status.waiting_reason else None

        assert (await wait_until_async(read_final_status, 60)).waiting_reason is None
