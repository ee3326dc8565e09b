"""A command's body crosses an uplink whose queue could hold more than a lease's duration."""

import asyncio
import contextlib
from random import Random
from unittest.mock import AsyncMock

import pytest

from mirabel.cluster import operator_client
from mirabel.coordinator.api import command_leases
from mirabel.coordinator.protocol.operations import Operations
from mirabel.wire.operator import LEASE_BODY_PATH
from tests.coordinator.api.test_command_lifetime import acquire_lease

UPLINK_BYTES_PER_S = 100_000


@contextlib.asynccontextmanager
async def run_uplink(url, port):
    """Yield the URL of a proxy whose connections share one unbounded queue towards `port`."""
    queue = asyncio.Queue()

    async def drain_queue():
        while True:
            writer, chunk = await queue.get()
            await asyncio.sleep(len(chunk) / UPLINK_BYTES_PER_S)
            if not chunk:
                writer.close()
            elif not writer.is_closing():
                writer.write(chunk)

    async def relay_requests(reader, writer):
        with contextlib.suppress(ConnectionError):
            while chunk := await reader.read(8192):
                queue.put_nowait((writer, chunk))
        queue.put_nowait((writer, b""))

    async def relay_replies(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while chunk := await reader.read(8192):
                writer.write(chunk)

    async def relay_connection(reader, writer):
        tasks.append(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(peer_writer):
                await asyncio.gather(
                    relay_requests(reader, peer_writer), relay_replies(peer_reader, writer)
                )

    tasks = [asyncio.create_task(drain_queue())]
    async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as proxy:
        try:
            yield f"{url.rpartition(':')[0]}:{proxy.sockets[0].getsockname()[1]}"
        finally:
            proxy.close()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


@pytest.mark.parametrize("replica", [0, 1], indirect=True)
async def test_body_that_outlasts_the_lease_arrives_whole(replica, monkeypatch):
    for module in (command_leases, operator_client):
        monkeypatch.setattr(module, "LEASE_DURATION_S", 6.0)
    monkeypatch.setattr(Operations, "replace_gate_data", replace := AsyncMock(return_value={}))
    content = Random(0).randbytes(9 * UPLINK_BYTES_PER_S)
    async with run_uplink(replica.urls[0], replica.config.port) as url:
        replica.operator._urls = [url]
        arguments = ("POST", "/v1/admin/gate-data", content, operator_client.REPLY_TIMEOUT_S)
        await asyncio.to_thread(replica.operator.send_with_failover, *arguments)
    assert [call.args[0] for call in replace.await_args_list] == [content]


async def test_parts_count_towards_the_size_limit(replica, monkeypatch):
    monkeypatch.setattr(command_leases, "BODY_BYTES_MAX", 10)
    options = {"headers": await acquire_lease(replica, "/v1/admin/gate-data"), "data": bytes(6)}
    paths = (LEASE_BODY_PATH, LEASE_BODY_PATH, "/v1/admin/gate-data")
    statuses = [(await replica.send_request("POST", path, **options))[0] for path in paths]
    assert statuses == [204, 413, 413]
