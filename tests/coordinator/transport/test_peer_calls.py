"""The connections and timeouts of calls between replicas."""

import asyncio
import contextlib
import gc
import weakref
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.coordinator.api import peer_client
from mirabel.coordinator.api.peer_client import UPLOAD_PATH, PeerClient, encode_frame_header
from mirabel.coordinator.protocol.messages import ReadBlob, Reply, StoreUpload, UploadEntry
from mirabel.coordinator.protocol.uploads import UploadStore
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.transport.transfers import Transfers
from mirabel.security.credentials import generate_secret
from tests.support.coordinators import run_embedded_replica
from tests.support.replicas import create_configs
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("does_stall", [False, True])
async def test_a_call_times_out_only_without_progress(tmp_path, monkeypatch, does_stall):
    async def send_slowly(request):
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(encode_frame_header(Reply(incarnations={})))
        for _ in range(150):
            await response.write(b"x")
            await asyncio.sleep(3 if does_stall else 0.02)
        return response

    monkeypatch.setattr(peer_client, "CALL_TIMEOUT_S", 2.0)
    async with RawTestServer(send_slowly) as server, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((transfers := Transfers(None)).close)
        config, _ = create_configs(tmp_path, SimpleNamespace(reserve_port=lambda: server.port), 2)
        client = PeerClient(
            config, generate_secret(), SimpleNamespace(transfers=transfers), None, None
        )
        client.states["replica-1"].is_same_cluster = True
        call = client.call("replica-1", ReadBlob(BlobKey(1, "0" * 64, "dataset")))
        (result,) = await asyncio.gather(call, return_exceptions=True)
    if does_stall:
        assert str(result) == "replica-1 did not answer in time"
    else:
        assert result == (Reply(incarnations={}), b"x" * 150)


async def test_the_connections_of_a_burst_expire_although_heartbeats_continue():
    """They would keep their descriptors, and each would fail one call after the peer's reboot."""
    barrier, transports = asyncio.Barrier(100), []

    async def record_transport(request):
        transports.append(request.transport)
        if request.path == "/burst":
            await barrier.wait()
        return web.Response()

    def post_content(path):
        return transfers.post_content(str(server.make_url(path)), {}, b"frame", b"")

    async with RawTestServer(record_transport) as server, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((transfers := Transfers(None)).close)
        await asyncio.gather(*(post_content("/burst") for _ in range(100)))
        for _ in range(16):
            await asyncio.sleep(0.25)
            await post_content("/heartbeat")
        assert sum(not transport.is_closing() for transport in set(transports)) <= 16


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_a_copy_is_cancelled_when_its_sender_leaves(tmp_path, monkeypatch, worker_count):
    tasks = []

    async def wait_for_disk(*_):
        tasks.append(asyncio.current_task())
        await asyncio.Event().wait()

    async with run_embedded_replica(tmp_path, worker_count=worker_count) as replica:
        monkeypatch.setattr(UploadStore, "presum_upload", wait_for_disk)
        upload = replica.create_upload("box-a")
        entry = UploadEntry(1, "box-a", upload.digest, len(upload.payload), b"")
        frame = encode_frame_header(StoreUpload(entry)) + upload.payload
        call = asyncio.create_task(
            replica.send_request("POST", UPLOAD_PATH, "peer", "replica", data=frame)
        )
        await wait_until_async(lambda: tasks)
        call.cancel()
        await asyncio.wait(tasks, timeout=8)
        assert tasks[0].cancelled()


async def test_a_cancelled_call_frees_its_payload_without_a_garbage_collection(tmp_path):
    config, _ = create_configs(tmp_path, SimpleNamespace(reserve_port=lambda: 1), 2)
    frontend = SimpleNamespace(post_file=lambda *_: asyncio.Event().wait())
    client = PeerClient(config, generate_secret(), frontend, None, None)
    client.states["replica-1"].is_same_cluster = True
    payload = memoryview(b"update")
    reference, append = weakref.ref(payload), StoreUpload(UploadEntry(1, "box-a", "0" * 64, 6, b""))
    with peer_client.forward_from_file(tmp_path / "upload"):
        call = asyncio.create_task(client.call("replica-1", append, payload))
    await asyncio.sleep(0)
    gc.disable()
    try:
        assert call.cancel()
        await asyncio.wait([call])
        del call, payload
        await asyncio.sleep(0)
        assert reference() is None
    finally:
        gc.enable()
