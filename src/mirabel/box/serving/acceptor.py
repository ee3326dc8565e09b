"""Accept connections, within the limit and newest first."""

import errno
import fcntl
import logging
import os
import resource
import select
import socket

from mirabel.box.serving.connection import ConnectionPool
from mirabel.box.serving.http import HttpError

logger = logging.getLogger(__name__)

# Per iteration of the event loop. Accepting costs about a tenth of answering a first request.
_ACCEPT_COUNT_MAX = 256
_READ_COUNT_MAX = 8
# Connections over the limit stay open until the client has read their refusal, up to this many.
_REFUSED_CONNECTION_COUNT_MAX = 64
_RESERVED_DESCRIPTOR_COUNT = 128


class Acceptor:
    """After a pause, the listen queue holds thousands of requests that have already expired.

    Taking them in order would make new requests late too, so the whole queue is accepted quickly
    and the newest connections are read first. The others join the event loop's queue, where they
    get the same share as established connections.
    """

    def __init__(self, listener: socket.socket, pool: ConnectionPool) -> None:
        self._listener: socket.socket | None = listener
        self._pool = pool
        self._waiting: list[tuple[socket.socket, HttpError | None]] = []
        self._is_deferred = False
        descriptor_count_max, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._count_max = min(
            pool.settings.connection_count_max, descriptor_count_max - _RESERVED_DESCRIPTOR_COUNT
        )
        self._refusal = HttpError(503, f"refused: connections (the limit is {self._count_max})")
        # Grow the descriptor table now. In a process with threads, growing it waits for an RCU
        # grace period, which takes tens of milliseconds.
        os.close(fcntl.fcntl(listener, fcntl.F_DUPFD, self._count_max))
        listener.setblocking(False)
        pool.loop.register(listener.fileno(), lambda _: self.accept_connections())

    def accept_connections(self) -> None:
        """Also call this periodically: no event follows a failure such as ENFILE."""
        is_drained = self._accept_queue()
        start_count = _ACCEPT_COUNT_MAX if is_drained else _READ_COUNT_MAX
        for index in range(min(len(self._waiting), start_count)):
            client, refusal = self._waiting.pop()
            connection = self._pool.add_connection(client)
            if refusal is not None:
                connection.refuse(refusal)
            elif index < _READ_COUNT_MAX:
                connection.handle_events(select.EPOLLIN)  # the request has usually arrived
        if (self._waiting or not is_drained) and not self._is_deferred:
            self._is_deferred = True
            self._pool.loop.defer(self._resume)

    def stop_listening(self) -> None:
        self.accept_connections()
        if self._listener is not None:
            self._pool.loop.unregister(self._listener.fileno())
            # Unlike close(), this also affects the copies that other processes inherited.
            self._listener.shutdown(socket.SHUT_RD)
            self._listener = None

    def _accept_queue(self) -> bool:
        """Return False if the listen queue may hold more connections."""
        for _ in range(_ACCEPT_COUNT_MAX):
            if self._listener is None:
                return True
            try:
                self._queue_connection(self._listener.accept()[0])
            except BlockingIOError:
                return True
            except OSError as error:
                if error.errno != errno.ECONNABORTED:
                    logger.warning("accept_failed", extra={"error": str(error)})
                    return True
        return False

    def _queue_connection(self, client: socket.socket) -> None:
        excess_count = len(self._pool.connections) + len(self._waiting) - self._count_max
        if excess_count < 0 or self._pool.evict_connection():
            self._waiting.append((client, None))
        elif excess_count < _REFUSED_CONNECTION_COUNT_MAX and self._pool.tls_context is None:
            self._waiting.append((client, self._refusal))
        else:
            client.close()

    def _resume(self) -> None:
        self._is_deferred = False
        self.accept_connections()
