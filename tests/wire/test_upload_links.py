"""Uploads to a real replica through a link that fails."""

import asyncio
import contextlib
import functools
import math
import socket

import pytest
from aiohttp.test_utils import RawTestServer

from mirabel.box.agent import traffic
from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.coordinator.transport import transfers
from mirabel.wire.boxes import Receipt
from mirabel.wire.client import CoordinatorClient, Upload, create_session
from mirabel.wire.upload_connection import UploadConnection
from tests.support.coordinators import run_embedded_replica
from tests.support.fake_coordinator import BOX_ID, create_reply, serve_fake_fleet
from tests.support.learning import load_small_model
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


class Link:
    """Three addresses of one replica. The connection that passes `bytes_max` then loses data."""

    def __init__(self, port, bytes_max):
        self._port = port
        self._bytes_max = bytes_max
        self._transports = []
        self.urls = []
        self.sent_bytes = [0, 0, 0]  # by address
        self.is_down = False
        self.refused_count = 0

    def reset_connections(self):
        for transport in self._transports:
            transport.abort()

    async def relay_connection(self, index, box_reader, box_writer):
        if self.is_down:
            self.refused_count += 1
            box_writer.transport.abort()
            return
        reader, writer = await asyncio.open_connection("127.0.0.1", self._port)
        self._transports += [box_writer.transport, writer.transport]
        is_dead = False

        async def copy_requests():
            nonlocal is_dead
            with contextlib.closing(writer):
                while chunk := await box_reader.read(1024):
                    if not is_dead:
                        writer.write(chunk)
                        self.sent_bytes[index] += len(chunk)
                        if self.sent_bytes[index] > self._bytes_max:
                            is_dead, self._bytes_max = True, math.inf

        async def copy_replies():
            with contextlib.closing(box_writer):
                while chunk := await reader.read(1024):
                    box_writer.write(chunk)

        await asyncio.gather(copy_requests(), copy_replies(), return_exceptions=True)


@pytest.fixture
async def replica(tmp_path, monkeypatch):
    monkeypatch.setattr(transfers, "COLLECTED_BYTES", 1)
    async with run_embedded_replica(tmp_path) as replica:
        yield replica


@contextlib.asynccontextmanager
async def check_resumption(replica, timeout_s):
    """Yield once an upload has stalled at 90%. It must finish without repeating those bytes."""
    upload = replica.create_upload(BOX_ID)
    link = Link(replica.config.port, 0.9 * len(upload.payload))

    async def has_stalled():
        status = await replica.create_client(BOX_ID).read_upload_status(upload)
        return task.done() or status.received_bytes > 0.8 * len(upload.payload)

    async with contextlib.AsyncExitStack() as stack:
        for index in range(3):
            handler = functools.partial(link.relay_connection, index)
            server = await asyncio.start_server(handler, "127.0.0.1")
            stack.callback(server.close)
            link.urls.append(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        stack.callback(link.reset_connections)
        credential = replica.issue_credential(BOX_ID)
        client = CoordinatorClient(replica.session, link.urls, credential, timeout_s)
        task = asyncio.create_task(client.upload_update(upload, expected_s=1000))
        stack.callback(task.cancel)
        await wait_until_async(has_stalled)
        yield link
        await asyncio.wait([task], timeout=30)
        assert task.done()
        assert task.result() is None
        status = await replica.create_client(BOX_ID).read_upload_status(upload)
        assert (status.state, status.digest) == ("stored", upload.digest)
        assert sum(link.sent_bytes) < 1.5 * len(upload.payload)


@pytest.mark.parametrize("refused_count", [1, 2, 3, 5])
async def test_an_upload_resumes_on_its_replica_after_an_outage(replica, refused_count):
    async with check_resumption(replica, timeout_s=100) as link:
        link.is_down = True
        link.reset_connections()
        await wait_until_async(lambda: link.refused_count >= refused_count)
        link.is_down = False


async def test_an_upload_resumes_after_the_replica_has_timed_it_out(replica, monkeypatch):
    monkeypatch.setattr(transfers, "COLLECTION_TIMEOUT_S", 0.1)
    monkeypatch.setattr(transfers, "STALL_TIMEOUT_S", 1.0)
    async with check_resumption(replica, timeout_s=100):
        pass


async def test_an_upload_leaves_a_dead_connection_to_a_healthy_replica(replica):
    async with check_resumption(replica, timeout_s=2):
        pass


async def test_a_lost_receipt_is_repeated_without_the_body(replica):
    upload = replica.create_upload(BOX_ID)
    receipt = await replica.send_upload(upload)
    repeat = replica.create_client(BOX_ID).put_update(replica.urls[0], upload, len(upload.payload))
    assert await asyncio.gather(repeat, return_exceptions=True) == [receipt]


async def test_an_upload_leaves_a_hung_replica_long_before_its_expected_end():
    async with serve_fake_fleet(load_small_model()) as fleet, create_session() as session:
        fleet.replicas[0].mode = "hung"
        client = CoordinatorClient(session, fleet.urls, fleet.credential, timeout_s=0.4)
        upload = Upload(1, BOX_ID, 1, compute_digest(b"update"), b"update")
        task = asyncio.create_task(client.upload_update(upload, expected_s=1000))
        await asyncio.wait([task], timeout=20)
        task.cancel()
        assert (1, b"update") in fleet.uploads


async def test_a_queued_upload_outlasts_the_sockets_user_timeout(monkeypatch):
    payload, sockets = bytes(32 << 20), []
    upload = Upload(1, BOX_ID, 1, compute_digest(payload), payload)
    receipt = Receipt(1, BOX_ID, upload.digest)

    async def read_late(request):
        await asyncio.sleep(2)
        await request.release()
        return create_reply(receipt)

    def create_socket(address_info):
        sockets.append(traffic.TrafficMeter().create_socket(address_info))
        return sockets[-1]

    monkeypatch.setattr(traffic, "_USER_TIMEOUT_MS", 200)
    async with RawTestServer(read_late) as server, create_session(None, create_socket) as session:
        client = CoordinatorClient(session, [str(server.make_url(""))], "credential", 30)
        attempt = client.put_update(client.current_url, upload)
        assert await asyncio.gather(attempt, return_exceptions=True) == [receipt]
        assert sockets[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 200


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_a_waiting_upload_sees_progress_without_a_probe(tmp_path, monkeypatch, worker_count):
    connection, byte_counts = UploadConnection(), set()

    def has_progressed():
        byte_counts.add(connection.read_progress().transferred_bytes)
        return len(byte_counts) > 3

    async def forward_late(*_):
        with contextlib.suppress(TimeoutError):
            await wait_until_async(has_progressed, 20)

    monkeypatch.setattr(UploadSync, "forward_upload", forward_late)
    async with run_embedded_replica(tmp_path, tls=True, worker_count=worker_count) as replica:
        client, upload = replica.create_client(BOX_ID), replica.create_upload(BOX_ID)
        await client.put_update(replica.urls[0], upload, 0, connection)
    assert len(byte_counts) > 3


async def test_a_replicas_wait_is_not_measured_as_transfer_time(tmp_path, monkeypatch):
    async def forward_late(*_):
        await asyncio.sleep(wait_s)

    wait_s = 4.0
    monkeypatch.setattr(UploadSync, "forward_upload", forward_late)
    async with run_embedded_replica(tmp_path) as replica:
        client = replica.create_client(BOX_ID)
        monkeypatch.setattr(client, "_base_timeout_s", 1.0)
        await client.upload_update(replica.create_upload(BOX_ID))
        assert client.measure_upload_s() < wait_s / 2
