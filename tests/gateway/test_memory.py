"""A gateway runs few full garbage collections, so an ended connection must form no cycle."""

import asyncio
import gc
import socket
import weakref
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from mirabel.coordinator.transport.listener import serve_sockets
from mirabel.gateway.streams import StreamService
from tests.support.waiting import wait_until_async

UPGRADE = (
    b"GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)


@pytest.fixture
def no_collections():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("no_collections")
@pytest.mark.parametrize("ending", ["loss", "abort", "close_frame", "text_frame", "invalid_frame"])
async def test_ended_stream_is_freed_without_a_collection(ending):
    follower = Mock(authenticate=AsyncMock(), get_state=lambda: (Mock(number=1), None))
    service, requests = StreamService(follower, None, None), weakref.WeakValueDictionary()

    async def serve_stream(request):
        requests[0] = request
        return await service.serve_stream(request)

    async def is_freed():
        return not requests

    application = web.Application()
    application.router.add_get("/", serve_stream)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        async with serve_sockets(application, [listener], None):
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            writer.write(UPGRADE)
            await reader.readuntil(b"\x82")  # the notice of the round
            assert requests
            if ending == "abort":
                service.abort_streams()
            elif opcode := {"close_frame": 8, "text_frame": 1, "invalid_frame": 3}.get(ending):
                writer.write(bytes([0x80 | opcode, 0x80, 0, 0, 0, 0]))
            writer.close()
            await wait_until_async(is_freed)
