"""What clients can make a replica's listener hold, and for how long."""

import asyncio
import contextlib
import os
import socket
from types import SimpleNamespace

from aiohttp import UnixConnector, web

from mirabel.coordinator.api import bodies
from mirabel.coordinator.api.replies import convert_errors
from mirabel.coordinator.transport import connections, listener
from mirabel.gateway.relay import Relay
from mirabel.gateway.upstream import ReplicaLink
from tests.support.waiting import wait_until_async

LARGE_HEADERS = b"".join(b"X-%d: %s\r\n" % (index, b"a" * 8000) for index in range(120))


def encode_request(path, headers=b""):
    return b"GET %s HTTP/1.1\r\nHost: a\r\n%s\r\n" % (path, headers)


@contextlib.asynccontextmanager
async def serve_application(family=socket.AF_INET, application=None):
    """Only `/v1/model` stands for a route that has accepted a credential."""

    async def handle_request(request):
        if request.path == "/hang":
            server.hung_tasks.append(asyncio.current_task())
            await asyncio.Event().wait()
        return web.Response(body=bytes(32 << 20) if request.path == "/large" else b"done")

    async def send_bytes(content):
        client = socket.socket(family)
        client.connect(server.address)
        reader, writer = await asyncio.open_connection(sock=client)
        stack.callback(lambda: writer.transport.abort())  # an unreferenced writer would close
        writer.write(content)
        return reader, writer

    if application is None:
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", handle_request)
    async with contextlib.AsyncExitStack() as stack:
        own_socket = stack.enter_context(socket.socket(family))
        own_socket.bind(("127.0.0.1", 0) if family == socket.AF_INET else "")
        own_socket.listen()
        server = SimpleNamespace(
            address=own_socket.getsockname(), send_bytes=send_bytes, hung_tasks=[]
        )
        await stack.enter_async_context(listener.serve_sockets(application, [own_socket], None))
        yield server


async def is_closed_soon(reader):
    try:
        await asyncio.wait_for(reader.read(), 10)
    except ConnectionError:
        pass
    except TimeoutError:
        return False
    return True


async def is_answered(reader, writer, path=b"/v1/model", headers=b""):
    writer.write(encode_request(path, headers))
    try:
        return bool(await reader.readuntil(b"done"))
    except (ConnectionError, asyncio.IncompleteReadError):
        return False


async def test_a_connection_that_queues_large_heads_is_closed():
    async with serve_application() as server:
        queued = encode_request(b"/", LARGE_HEADERS) * 8
        reader, _ = await server.send_bytes(encode_request(b"/hang") + queued)
        assert await is_closed_soon(reader)


async def test_a_large_head_reaches_no_handler():
    async with serve_application() as server:
        reader, _ = await server.send_bytes(encode_request(b"/", LARGE_HEADERS))
        assert b" 431 " in await reader.readline()
        assert await is_closed_soon(reader)


async def test_an_answered_request_is_released_when_its_client_leaves_without_its_body():
    async with serve_application() as server:
        earlier_tasks = asyncio.all_tasks()
        reader, writer = await server.send_bytes(b"")
        assert await is_answered(reader, writer, b"/", b"Content-Length: 9\r\n")
        tasks = asyncio.all_tasks() - earlier_tasks
        writer.close()
        _, pending = await asyncio.wait(tasks, timeout=7)
        assert not pending


async def test_requests_that_were_answered_count_against_no_limit(monkeypatch):
    monkeypatch.setattr(connections, "QUEUED_BYTES_MAX", 10_000)
    async with serve_application() as server:
        streams = await server.send_bytes(b"")
        for _ in range(1000):
            assert await is_answered(*streams, b"/v1/health", b"Accept: */*\r\n")


async def test_anonymous_connections_share_one_limit_and_the_oldest_is_closed(monkeypatch):
    monkeypatch.setattr(listener, "ANONYMOUS_BYTES_MAX", 12 << 20, raising=False)
    async with serve_application() as server:
        box, oldest = await server.send_bytes(b""), await server.send_bytes(b"")
        assert await is_answered(*box)
        assert await is_answered(*oldest, b"/v1/health")
        for _ in range(3):
            await server.send_bytes(b"GET / HTTP/1.1\r\n" + LARGE_HEADERS)
        assert await is_closed_soon(oldest[0])
        assert await is_answered(*box)


async def test_idle_anonymous_connections_do_not_lock_out_a_new_client(monkeypatch):
    monkeypatch.setattr(listener, "CONNECTIONS_MAX", 2)
    monkeypatch.setattr(connections, "EVICTION_AGE_MIN_S", 0.0)
    async with serve_application() as server:
        box = await server.send_bytes(b"")
        assert await is_answered(*box)
        idle = await server.send_bytes(b"")
        assert await is_answered(*await server.send_bytes(b""))
        assert await is_answered(*box)
        assert await is_closed_soon(idle[0])


async def test_a_client_that_reads_no_reply_is_disconnected(monkeypatch):
    def is_reset():
        writer.write(b"\r\n")  # each segment from the client restarts the kernel's own timer
        return writer.is_closing()

    monkeypatch.setattr(connections, "WRITE_TIMEOUT_S", 0.2)
    async with serve_application() as server:
        _, writer = await server.send_bytes(encode_request(b"/large"))
        with contextlib.suppress(TimeoutError):
            await wait_until_async(is_reset, 10)
        assert writer.is_closing()


async def test_a_hung_handler_ends_after_its_client_has_left(monkeypatch):
    monkeypatch.setattr(connections, "ABANDONED_REQUEST_TIMEOUT_S", 0.01)
    async with serve_application() as server:
        _, writer = await server.send_bytes(encode_request(b"/hang"))
        (task,) = await wait_until_async(lambda: server.hung_tasks)
        writer.close()
        await asyncio.wait([task], timeout=10)
        assert task.cancelled()


async def test_a_gateway_answers_a_request_whose_body_never_comes(monkeypatch):
    monkeypatch.setattr(bodies, "STALL_TIMEOUT_S", 0.01)
    async with serve_application(socket.AF_UNIX) as replica, contextlib.AsyncExitStack() as stack:
        link = ReplicaLink(["http://replica"], "", lambda: UnixConnector(replica.address.decode()))
        stack.push_async_callback(link.close)
        application = web.Application(middlewares=[convert_errors])
        relay = Relay(link, SimpleNamespace(post_file=None), 0)
        application.router.add_route("*", "/hang", relay.relay_request)
        async with serve_application(application=application) as server:
            reader, _ = await server.send_bytes(encode_request(b"/hang", b"Content-Length: 9\r\n"))
            reply = asyncio.create_task(reader.readline())
            await asyncio.wait([reply], timeout=10)
            assert reply.done()
            assert reply.result().split()[1] == b"408"


async def test_the_gateways_socket_refuses_another_user(monkeypatch):
    async with serve_application(socket.AF_UNIX) as server:
        assert await is_answered(*await server.send_bytes(b""))
        other_id = os.geteuid() + 1
        monkeypatch.setattr(os, "geteuid", lambda: other_id)
        assert not await is_answered(*await server.send_bytes(b""))


async def test_a_malformed_request_logs_nothing(caplog):
    async with serve_application() as server:
        reader, _ = await server.send_bytes(encode_request(b"/", b"no colon\r\n"))
        assert b" 400 " in await reader.readline()
    assert not caplog.records
