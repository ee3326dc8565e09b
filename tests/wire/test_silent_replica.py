"""An upload that begins just after its replica's machine has lost power."""

import asyncio
import contextlib
import ctypes
import socket
import struct

import pytest

from mirabel.wire.client import CoordinatorClient
from tests.support.coordinators import run_embedded_replica

SO_ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF: return 0 bytes


def drop_packets(connection):
    program = struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


@pytest.mark.parametrize("has_idle_connection", [False, True])
async def test_upload_moves_before_a_probe_times_out(tmp_path, monkeypatch, has_idle_connection):
    async def answer_request(reader, writer):
        stack.callback(writer.transport.abort)
        sockets.append(writer.get_extra_info("socket"))
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    async def record_probe(client, url):
        probe_results.append(health := await check_health(client, url))
        return health

    probe_results, check_health = [], CoordinatorClient._check_health
    monkeypatch.setattr(CoordinatorClient, "_check_health", record_probe)
    async with run_embedded_replica(tmp_path) as replica, contextlib.AsyncExitStack() as stack:
        server = await asyncio.start_server(answer_request, "127.0.0.1")
        stack.callback(server.close)
        sockets, url = [*server.sockets], f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        if has_idle_connection:
            await replica.send_request("GET", "/", url=url)
            await asyncio.sleep(2.1)  # longer than the client's timeout
        for connection in sockets:
            drop_packets(connection)
        assert await replica.send_upload(replica.create_upload("box"), [url, *replica.urls]) is None
    assert None not in probe_results
