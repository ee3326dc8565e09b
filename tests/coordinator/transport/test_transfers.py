"""The replicas' listener and transfers, with bodies that fill socket buffers."""

import asyncio
import contextlib
import gc
import socket
import ssl
import struct
import time
from random import Random

import aiofastnet
import pytest
from aiohttp import web

from mirabel.cluster.ports import PortReservation
from mirabel.common.files import compute_digest
from mirabel.coordinator.api.replies import convert_errors
from mirabel.coordinator.transport import listener, transfers
from mirabel.coordinator.transport.transfers import Transfers
from mirabel.security.certificates import create_authority, issue_certificate
from mirabel.security.tls import (
    create_client_context,
    create_replica_context,
    create_server_context,
)
from tests.support.waiting import wait_until_async

# Larger than the kernel's socket buffers, and not a whole number of TLS records.
CONTENT = Random(1).randbytes((12 << 20) + 1234)


class Server:
    def __init__(self, directory, tls, port):
        self.port = port
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{port}"
        self.server_context = self.client_context = None
        self.body_file = directory / "body"
        self.finished_requests = []
        if tls:
            authority = create_authority("test")
            pair = issue_certificate(authority, "server", ["127.0.0.1"])
            pair_file, ca_file = directory / "pair.pem", directory / "ca.pem"
            pair_file.write_bytes(pair.certificate_pem + pair.key_pem)
            ca_file.write_bytes(authority.certificate_pem)
            self.server_context = create_server_context(pair_file, pair_file)
            self.client_context = create_client_context(ca_file)

    @contextlib.asynccontextmanager
    async def serve(self):
        application = web.Application(middlewares=[convert_errors])
        application.router.add_post("/body", self._post_body)
        application.router.add_get("/content", self._get_content)
        with listener.open_sockets("127.0.0.1", self.port) as sockets:
            async with (
                self.create_transfers() as self._transfers,
                listener.serve_sockets(application, sockets, self.server_context),
            ):
                yield

    @contextlib.asynccontextmanager
    async def create_transfers(self):
        client = Transfers(self.client_context)
        try:
            yield client
        finally:
            await client.close()

    async def check_post(self, client, content):
        async with asyncio.timeout(20):
            reply = await client.post_content(f"{self.url}/body", {}, content[:7], content[7:])
        assert reply == (200, compute_digest(content).encode())

    async def open_connection(self, request):
        reader, writer = await asyncio.open_connection(
            "127.0.0.1", self.port, ssl=self.client_context
        )
        writer.write(request)
        return reader, writer

    async def _post_body(self, request):
        try:
            await self._transfers.save_body(request, self.body_file, 0, is_from_box=True)
        finally:
            self.finished_requests.append(request)
        return web.Response(text=compute_digest(self.body_file.read_bytes()))

    async def _get_content(self, request):
        try:
            return await self._transfers.send_content(request, "digest", CONTENT)
        finally:
            self.finished_requests.append(request)


@pytest.fixture(params=[False, True], ids=["plaintext", "tls"])
def server(request, tmp_path):
    with PortReservation() as ports:
        yield Server(tmp_path, request.param, ports.reserve_port())


async def test_bodies_of_any_size_arrive_intact_on_one_connection(server, monkeypatch):
    monkeypatch.setattr(transfers, "COLLECTION_TIMEOUT_S", 100.0)  # no size may wait for it
    async with server.serve(), server.create_transfers() as client:
        for size in (len(CONTENT), 9, 16 << 10, 32 << 10, *range(33_000, 700_000, 16_500)):
            await server.check_post(client, CONTENT[:size])
        assert len({request.protocol for request in server.finished_requests}) == 1


async def test_pipelined_bodies_that_bypass_the_parser_stay_apart(server):
    head = b"POST /body HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n"
    bodies = [CONTENT[size:][:size] for size in (700_001, 5, 3_000_000, 40_000, 300_000)]
    async with server.serve(), asyncio.timeout(20):
        requests = b"".join(head % len(body) + body for body in bodies)
        reader, writer = await server.open_connection(requests)
        for body in bodies:
            assert (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200")
            assert await reader.readexactly(64) == compute_digest(body).encode()
        writer.close()


async def test_server_needs_no_constant_that_conda_forges_python_lacks(server, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    async with server.serve(), asyncio.timeout(5), server.create_transfers() as client:
        await server.check_post(client, CONTENT[:1000])


async def test_the_client_reconnects_to_a_restarted_server(server):
    async with server.create_transfers() as client:
        for _ in range(2):
            async with server.serve():
                await server.check_post(client, CONTENT[:1000])
        with pytest.raises(ConnectionError, match="Cannot connect"):
            await server.check_post(client, CONTENT[:1000])


async def test_a_cut_body_is_reported_up_to_its_last_byte(server):
    head = b"POST /body HTTP/1.1\r\nHost: test\r\nContent-Length: 4000000\r\n\r\n"
    async with server.serve():
        _, writer = await server.open_connection(head + CONTENT[:1_000_001])
        await asyncio.sleep(0.2)  # a cut during a write to the file would lose the next chunk
        writer.close()
        await wait_until_async(lambda: server.finished_requests)
    assert compute_digest(server.body_file.read_bytes()) == compute_digest(CONTENT[:1_000_001])


async def test_a_trickling_body_is_written_in_few_chunks(server, monkeypatch):
    offsets, write_chunk = [], transfers._write_chunks

    def record_write(path, offset, chunk):
        offsets.append(offset)
        write_chunk(path, offset, chunk)

    monkeypatch.setattr(transfers, "_write_chunks", record_write)
    head = b"POST /body HTTP/1.1\r\nHost: test\r\nContent-Length: 200000\r\n\r\n"
    async with server.serve():
        reader, writer = await server.open_connection(head)
        for offset in range(0, 200_000, 2000):
            await asyncio.sleep(0.002)
            writer.write(CONTENT[offset : offset + 2000])
        await reader.readuntil(compute_digest(CONTENT[:200_000]).encode())
        writer.close()
    # The end is read as it comes.
    assert sum(offset < 200_000 - transfers.UNDELIVERED_BYTES_MAX for offset in offsets) <= 4


async def test_a_replicas_handshake_overtakes_those_of_boxes(tmp_path, monkeypatch):
    served_ports = []
    connect_socket = aiofastnet.connect_accepted_socket

    def record_handshake(loop, create_protocol, peer_socket, **options):
        served_ports.append(peer_socket.getpeername()[1])
        return connect_socket(loop, create_protocol, peer_socket, **options)

    def send_client_hello(context):
        hello = ssl.MemoryBIO()
        with contextlib.suppress(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), hello, False, "a").do_handshake()
        client = stack.enter_context(socket.create_connection(("127.0.0.1", server.port)))
        client.sendall(hello.read())
        return client.getsockname()[1]

    async def are_all_served():
        return len(set(served_ports)) == 41

    monkeypatch.setattr(aiofastnet, "connect_accepted_socket", record_handshake)
    with PortReservation() as ports, contextlib.ExitStack() as stack:
        server = Server(tmp_path, True, ports.reserve_port())
        contexts = [server.client_context] * 41
        contexts[20] = create_replica_context(tmp_path / "ca.pem")
        async with server.serve():
            replica_port = [send_client_hello(context) for context in contexts][20]
            await wait_until_async(are_all_served)
    assert replica_port == served_ports[0]


async def test_a_client_that_has_left_costs_no_handshake(tmp_path):
    with PortReservation() as ports:
        server = Server(tmp_path, True, ports.reserve_port())
        hello = ssl.MemoryBIO()
        with pytest.raises(ssl.SSLWantReadError):
            server.client_context.wrap_bio(ssl.MemoryBIO(), hello, False, "a").do_handshake()
        async with server.serve():
            with socket.create_connection(("127.0.0.1", server.port)) as client:
                client.sendall(hello.read())
                client.shutdown(socket.SHUT_WR)
                with pytest.raises(ConnectionResetError):  # closed with the hello unread
                    await asyncio.to_thread(client.recv, 1)


def connect_with_tls(server):
    """Return a socket, and its TLS session with the session's input and output buffers."""
    client = socket.create_connection(("127.0.0.1", server.port), timeout=10)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = server.client_context.wrap_bio(incoming, outgoing, False, "127.0.0.1")
    while True:
        with contextlib.suppress(ssl.SSLWantReadError):
            session.do_handshake()
            client.sendall(outgoing.read())
            return client, session, incoming, outgoing
        client.sendall(outgoing.read())
        incoming.write(client.recv(1 << 16))


@pytest.mark.parametrize("server", [True], indirect=True)
async def test_a_request_that_arrives_with_its_close_logs_no_error(server, caplog):
    async with server.serve():
        client, session, _, outgoing = await asyncio.to_thread(connect_with_tls, server)
        with client:
            session.write(b"GET /content HTTP/1.1\r\nHost: test\r\n\r\n")
            with contextlib.suppress(ssl.SSLWantReadError):
                session.unwrap()
            client.sendall(outgoing.read())
            while await asyncio.to_thread(client.recv, 1 << 20):
                pass
    gc.collect()  # a failed task is logged when it is destroyed
    assert not caplog.records


@pytest.mark.parametrize("server", [True], indirect=True)
async def test_an_alert_during_one_shutdown_does_not_cut_another_connection(server):
    def answer_close_with_alert():
        client, session, incoming, outgoing = connect_with_tls(server)
        with client:
            session.write(b"GET /missing HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
            client.sendall(outgoing.read())
            incoming.write(b"\x17\x03\x03\x00\x20" + bytes(32))  # a corrupt record
            with pytest.raises(ssl.SSLError, match="bad record mac"):
                session.read()
            time.sleep(0.2)  # until the server has started its shutdown
            client.sendall(outgoing.read())
            while client.recv(1 << 16):
                pass

    async with server.serve(), server.create_transfers() as client:
        await server.check_post(client, CONTENT[:1000])
        await asyncio.to_thread(answer_close_with_alert)
        await server.check_post(client, CONTENT[:1000])


async def test_a_blocked_download_continues_and_ends_before_the_close(server):
    request = b"GET /content HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"
    async with server.serve():
        reader, writer = await server.open_connection(request)
        await reader.readuntil(b"\r\n\r\n")
        await asyncio.sleep(0.05)
        assert compute_digest(await reader.read()) == compute_digest(CONTENT)
        writer.close()


async def test_a_reset_during_a_download_releases_the_connection(server):
    async with server.serve():
        reader, writer = await server.open_connection(b"GET /content HTTP/1.1\r\nHost: a\r\n\r\n")
        await reader.readuntil(b"\r\n\r\n")
        linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        writer.transport.abort()
        await wait_until_async(lambda: server.finished_requests)


async def test_a_handshake_that_never_starts_is_cut(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "HANDSHAKE_TIMEOUT_S", 0.05)
    with PortReservation() as ports:
        server = Server(tmp_path, True, ports.reserve_port())
        async with server.serve(), asyncio.timeout(10):
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
            assert await reader.read() == b""
            writer.close()


@pytest.mark.parametrize("server", [True], indirect=True)
@pytest.mark.parametrize("content", [b"\x16\x03\x01", b"GET / HTTP/1.1\r\n\r\n"])
async def test_a_failed_handshake_logs_no_error(server, content, caplog):
    async with server.serve():
        _, writer = await asyncio.open_connection("127.0.0.1", server.port)
        writer.write(content)
        await asyncio.sleep(0.05)
        writer.close()
        await asyncio.sleep(0.05)
    assert not caplog.records
