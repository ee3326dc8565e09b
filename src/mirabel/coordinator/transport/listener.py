"""Accepts connections for an aiohttp application, within a limit, and orders their handshakes."""

import asyncio
import contextlib
import logging
import math
import os
import resource
import select
import socket
import ssl
import struct
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any, cast

import aiofastnet
import uvloop
from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError

from mirabel.coordinator.transport.connections import (
    ANONYMOUS_BYTES_MAX,
    WRITE_TIMEOUT_S,
    Connection,
    ConnectionSet,
    track_request,
)
from mirabel.coordinator.transport.turns import TurnQueue
from mirabel.security.tls import REPLICA_PROTOCOL_NAME
from mirabel.wire.stream import STREAM_PATH

logger = logging.getLogger(__name__)

CONNECTIONS_MAX = 50_000  # of one process
LISTEN_BACKLOG = 8192
ACCEPTS_PER_ITERATION_MAX = 64
ACCEPT_RETRY_INTERVAL_S = 0.1
HANDSHAKE_TIMEOUT_S = 60.0
KEEPALIVE_TIMEOUT_S = 330.0  # longer than a client keeps an idle connection
SHUTDOWN_TIMEOUT_S = 0.5
CLIENT_HELLO_BYTES_MAX = 16 << 10
# aiohttp stops reading a body that nobody has asked for at twice this. The rest stays in the kernel
# and at the sender.
UNCONSUMED_BYTES = 1 << 10
# Each TLS connection keeps two buffers of this size; the default would take 3 GB for 6,000 boxes.
TLS_BUFFER_BYTES = 33 << 10
# Keep it under 240 kB: aiofastnet 1.2 can stall if a pause leaves input in its buffer.
REPLICA_TLS_BUFFER_BYTES = 192 << 10
# Without this limit the kernel keeps a copy of the model for each download in progress.
KERNEL_UNSENT_BYTES_MAX = 256 << 10
TCP_NOTSENT_LOWAT = 25  # from linux/tcp.h; conda-forge's `socket` module lacks the constant
_PEER_CREDENTIALS = struct.Struct("iII")  # the process, user and group ids
_WILDCARD_HOSTS = ("", "0.0.0.0", "::")


def create_event_loop() -> asyncio.AbstractEventLoop:
    """uvloop's own TLS is slower, and logs a traceback after some cancelled connects."""
    loop = aiofastnet.patch_loop(uvloop.new_event_loop())
    loop.set_exception_handler(_ignore_connection_errors)
    return loop


@contextlib.contextmanager
def open_sockets(host: str, port: int, reuse_port: bool = False) -> Iterator[list[socket.socket]]:
    """Listen on every address of `host`.

    A wildcard means IPv4 and IPv6, as it does to etcd: a replica's name may resolve to either.
    """
    name = None if host in _WILDCARD_HOSTS else host
    family = socket.AF_UNSPEC if name or socket.has_dualstack_ipv6() else socket.AF_INET
    results = socket.getaddrinfo(name, port, family, socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(
                socket.create_server(
                    address, family=family, backlog=LISTEN_BACKLOG, reuse_port=reuse_port
                )
            )
            for family, _, _, _, address in set(results)
        ]


@contextlib.asynccontextmanager
async def run_application(
    application: web.Application, **options: Any
) -> AsyncIterator[web.Server]:
    """Yield the factory of the application's protocols."""
    application.on_response_prepare.append(_remove_optional_headers)
    application.middlewares.insert(0, track_request)
    logger.addFilter(_is_server_error)
    runner = web.AppRunner(
        application,
        logger=logger,
        access_log=None,
        keepalive_timeout=KEEPALIVE_TIMEOUT_S,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        auto_decompress=False,
        **options,
    )
    await runner.setup()
    try:
        yield cast(web.Server, runner.server)
    finally:
        await runner.cleanup()


@contextlib.asynccontextmanager
async def serve_sockets(
    application: web.Application,
    sockets: Sequence[socket.socket],
    context: ssl.SSLContext | None,
    process_count: int = 1,
    *,
    is_public: bool = True,
) -> AsyncIterator[None]:
    """Each of `process_count` processes on the port takes an equal share of the anonymous bytes.

    A socket that is not public has no limit: its clients are gateways, which have applied them.
    """
    # Connections beyond the limit are closed at once, so that the stores can still open files.
    descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    count_max = min(CONNECTIONS_MAX, descriptor_count * 7 // 8)
    limits = (
        (count_max, ANONYMOUS_BYTES_MAX // process_count) if is_public else (math.inf, math.inf)
    )
    listener = _Listener(context, *limits)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(listener.abort_connections)
        server = await stack.enter_async_context(
            run_application(application, read_bufsize=UNCONSUMED_BYTES)
        )
        for listening_socket in sockets:
            listening_socket.setblocking(False)
            listener.watch_socket(listening_socket, server)
            stack.callback(asyncio.get_running_loop().remove_reader, listening_socket.fileno())
        yield


class _Listener:
    def __init__(
        self, context: ssl.SSLContext | None, count_max: float, anonymous_bytes_max: float
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._context = context
        self._count_max = count_max
        self._starts: set[asyncio.Task[None]] = set()
        self._clients = ConnectionSet(anonymous_bytes_max)
        self._handshake_turns = TurnQueue(1)

    def watch_socket(self, listening_socket: socket.socket, server: web.Server) -> None:
        if (descriptor := listening_socket.fileno()) >= 0:
            self._loop.add_reader(descriptor, self._accept_connections, listening_socket, server)

    async def abort_connections(self) -> None:
        for task in self._starts:
            task.cancel()
        for connection in list(self._clients.connections):
            connection.abort()
        await asyncio.gather(asyncio.sleep(0), *self._starts, return_exceptions=True)

    def _accept_connections(self, listening_socket: socket.socket, server: web.Server) -> None:
        for _ in range(ACCEPTS_PER_ITERATION_MAX):
            try:
                peer_socket, _ = listening_socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                # Without descriptors or memory the socket stays readable, and the loop would spin.
                logger.warning("accept_failed", extra={"error": str(error)})
                self._loop.remove_reader(listening_socket.fileno())
                self._loop.call_later(
                    ACCEPT_RETRY_INTERVAL_S, self.watch_socket, listening_socket, server
                )
                return
            if _is_other_user(peer_socket) or (
                len(self._clients.connections) >= self._count_max
                and not self._clients.evict_connection()
            ):
                peer_socket.close()
                continue
            connection = Connection(self._clients, server)
            task = self._loop.create_task(self._start_connection(peer_socket, connection))
            connection.task = task
            self._starts.add(task)
            task.add_done_callback(self._starts.remove)

    async def _start_connection(self, peer_socket: socket.socket, connection: Connection) -> None:
        # Any client can cause these errors at will, so they are not logged.
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(self._clients.remove_connection, connection)
            socket_stack = stack.enter_context(contextlib.ExitStack())
            socket_stack.enter_context(peer_socket)
            peer_socket.setblocking(False)
            if peer_socket.family != socket.AF_UNIX:
                _limit_unsent_data(peer_socket)
            tls_options: dict[str, Any] = {}
            buffer_bytes = 0
            if self._context is not None:
                is_replica = await self._wait_for_handshake_turn(peer_socket)
                buffer_bytes = REPLICA_TLS_BUFFER_BYTES if is_replica else TLS_BUFFER_BYTES
                tls_options = {
                    "ssl": self._context,
                    "ssl_handshake_timeout": HANDSHAKE_TIMEOUT_S,
                    "ssl_incoming_bio_size": buffer_bytes,
                    "ssl_outgoing_bio_size": buffer_bytes,
                }
            connection.reserve_buffers(2 * buffer_bytes)
            socket_stack.pop_all()  # the transport closes the socket
            await aiofastnet.connect_accepted_socket(
                self._loop, lambda: connection, peer_socket, **tls_options
            )
            stack.pop_all()

    async def _wait_for_handshake_turn(self, peer_socket: socket.socket) -> bool:
        """Return whether the client claims to be a replica.

        Under overload those go first, and then the client that is furthest from its timeout.
        """
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            is_readable = asyncio.Event()
            self._loop.add_reader(peer_socket.fileno(), is_readable.set)
            try:
                await is_readable.wait()
            finally:
                self._loop.remove_reader(peer_socket.fileno())
            client_hello = peer_socket.recv(CLIENT_HELLO_BYTES_MAX, socket.MSG_PEEK)
            is_replica = REPLICA_PROTOCOL_NAME.encode() in client_hello
            await self._handshake_turns.wait_for_turn(
                -math.inf if is_replica else -self._loop.time()
            )
        poller = select.poll()
        poller.register(peer_socket, select.POLLRDHUP)
        if poller.poll(0):
            raise ConnectionResetError("the client closed the connection before the handshake")
        return is_replica


def _limit_unsent_data(peer_socket: socket.socket) -> None:
    peer_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES_MAX)
    # This ends a connection whose client has vanished.
    peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * WRITE_TIMEOUT_S))


def _is_other_user(peer_socket: socket.socket) -> bool:
    """An abstract Unix socket has no permissions, so any local user can connect to it."""
    if peer_socket.family != socket.AF_UNIX:
        return False
    content = peer_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
    user_id: int = _PEER_CREDENTIALS.unpack(content)[1]
    return user_id != os.geteuid()


def _is_server_error(record: logging.LogRecord) -> bool:
    """aiohttp logs a traceback for each malformed request, which any client can send."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


def _ignore_connection_errors(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Any client can fail a handshake. For an early close, aiofastnet passes the error's class."""
    error = context.get("exception")
    if not (
        "transport" in context and (isinstance(error, OSError) or error is ConnectionResetError)
    ):
        loop.default_exception_handler(context)


async def _remove_optional_headers(request: web.Request, response: web.StreamResponse) -> None:
    """Every box gets a directive every few seconds, over a metered link."""
    response.headers.pop(hdrs.SERVER, None)
    if request.path in ("/v1/reports", STREAM_PATH):
        response.headers.pop(hdrs.DATE, None)
        response.headers.pop(hdrs.CONTENT_TYPE, None)
