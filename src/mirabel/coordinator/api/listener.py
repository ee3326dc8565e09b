"""Accepts connections, within a limit, and runs each as a `Connection`."""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from mirabel.coordinator.api.connection import Connection, SharedResources
from mirabel.coordinator.api.turns import TurnQueue

logger = logging.getLogger(__name__)

CONNECTIONS_MAX = 50_000
_WILDCARD_HOSTS = ("", "0.0.0.0", "::")
LISTEN_BACKLOG = 8192
ACCEPTS_PER_ITERATION_MAX = 64
# A handshake takes about as long as this many chunks, so under overload each gets half the time.
TRANSFERS_PER_ITERATION_MAX = 4
ACCEPT_RETRY_INTERVAL_S = 0.1
# Without this limit the kernel keeps a copy of the model for each download in progress.
KERNEL_UNSENT_BYTES_MAX = 256 << 10
TCP_NOTSENT_LOWAT = 25  # from linux/tcp.h; conda-forge's `socket` module lacks the constant
# These threads encrypt large replies, and never wait for a peer.
SEND_THREAD_COUNT = 2


class Listener:
    def __init__(
        self, create_protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext | None
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._create_protocol = create_protocol
        self._context = context
        # Connections beyond the limit are closed at once, so that the stores can still open files.
        descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._count_max = min(CONNECTIONS_MAX, descriptor_count * 7 // 8)
        self._connections: dict[asyncio.Task[None], Connection] = {}
        executor = ThreadPoolExecutor(SEND_THREAD_COUNT, "send")
        self._shared = SharedResources(
            executor, TurnQueue(1), TurnQueue(TRANSFERS_PER_ITERATION_MAX)
        )

    @contextlib.contextmanager
    def listen(self, host: str, port: int) -> Iterator[None]:
        """Accept connections on every address of `host` until the block ends.

        A wildcard means IPv4 and IPv6, as it does to etcd: a replica's name may resolve to either.
        """
        name = None if host in _WILDCARD_HOSTS else host
        has_ipv6 = name is not None or socket.has_dualstack_ipv6()
        results = socket.getaddrinfo(
            name,
            port,
            socket.AF_UNSPEC if has_ipv6 else socket.AF_INET,
            socket.SOCK_STREAM,
            flags=socket.AI_PASSIVE,
        )
        with contextlib.ExitStack() as stack:
            for family, _, _, _, address in set(results):
                server = socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
                stack.enter_context(server)
                server.setblocking(False)
                self._watch_server(server)
                stack.callback(self._loop.remove_reader, server.fileno())
            yield

    async def abort_connections(self) -> None:
        """Call this once nothing listens."""
        for connection in self._connections.values():
            connection.abort()
        await asyncio.gather(*self._connections, return_exceptions=True)
        self._shared.send_executor.shutdown()

    def _watch_server(self, server: socket.socket) -> None:
        if server.fileno() >= 0:
            self._loop.add_reader(server.fileno(), self._accept_connections, server)

    def _accept_connections(self, server: socket.socket) -> None:
        for _ in range(ACCEPTS_PER_ITERATION_MAX):
            try:
                peer_socket, _ = server.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                # Without descriptors or memory the socket stays readable, and the loop would spin.
                logger.warning("accept_failed", extra={"error": str(error)})
                self._loop.remove_reader(server.fileno())
                self._loop.call_later(ACCEPT_RETRY_INTERVAL_S, self._watch_server, server)
                return
            if len(self._connections) < self._count_max:
                self._start_connection(peer_socket)
            else:
                peer_socket.close()

    def _start_connection(self, peer_socket: socket.socket) -> None:
        peer_socket.setblocking(False)
        peer_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES_MAX)
        if self._context is not None:
            try:
                peer_socket = self._context.wrap_socket(
                    peer_socket, server_side=True, do_handshake_on_connect=False
                )
            except OSError:  # the peer has already reset the connection
                peer_socket.close()
                return
        connection = Connection(peer_socket, self._create_protocol(), self._shared)
        task = self._loop.create_task(connection.serve())
        self._connections[task] = connection
        task.add_done_callback(self._connections.pop)
