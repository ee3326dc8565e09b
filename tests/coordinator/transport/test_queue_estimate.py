import asyncio
import contextlib
import socket

from aiohttp import web

from mirabel.coordinator.transport.listener import serve_sockets


async def test_answered_requests_do_not_count_towards_a_connections_queue():
    async def read_body(request):
        await request.read()
        return web.Response(body=b"done")

    application, reply_count = web.Application(), 0
    application.router.add_post("/", read_body)
    content = b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1000\r\n\r\n" + b"\r\n" * 500
    with socket.create_server(("127.0.0.1", 0)) as server_socket:
        async with serve_sockets(application, [server_socket], None):
            reader, writer = await asyncio.open_connection(*server_socket.getsockname())
            with contextlib.closing(writer), contextlib.suppress(ConnectionError, EOFError):
                while reply_count < 200:
                    writer.write(content)
                    await reader.readuntil(b"done")
                    reply_count += 1
    assert reply_count == 200
