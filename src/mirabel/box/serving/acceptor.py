"""Accept connections, within the limit and newest first."""

import errno
import fcntl
import logging
import math
import os
import resource
import select
import socket
import struct
import time

from mirabel.box.serving.connection import ConnectionPool
from mirabel.box.serving.http import HttpError

logger = logging.getLogger(__name__)

# Per iteration of the event loop. Accepting costs about a tenth of answering a first request.
_ACCEPT_COUNT_MAX = 256
_READ_COUNT_MAX = 8
# Between two reads of connections that are already late, which then take a few per cent of a core.
_EXPIRED_INTERVAL_S = 0.025
_LAST_DATA_RECEIVED = struct.Struct("52xI")  # tcpi_last_data_recv in struct tcp_info, in ms
# Connections over the limit stay open until the client has read their refusal, up to this many.
_REFUSED_CONNECTION_COUNT_MAX = 64
_RESERVED_DESCRIPTOR_COUNT = 128


class Acceptor:
    """After a pause, the listen queue holds thousands of requests that have already expired.

    Taking them in order would make new requests late too, so the whole queue is accepted quickly
    and the newest connections are read first. The others stay out of the event loop's queue,
    and a few are read in each of its iterations, or more slowly once they are late anyway.
    """

    def __init__(self, listener: socket.socket, pool: ConnectionPool, deadline_s: float) -> None:
        self.resume_at_s = math.inf  # when to call `accept_connections` again
        self._deadline_s = deadline_s
        self._listener: socket.socket | None = listener
        self._pool = pool
        self._waiting: list[tuple[socket.socket, HttpError | None]] = []
        self._expired_read_at_s = -math.inf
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
        is_drained, now_s = self._accept_queue(), time.monotonic()
        may_read_expired = now_s >= self._expired_read_at_s
        self.resume_at_s = now_s
        for _ in range(min(len(self._waiting), _READ_COUNT_MAX)):
            client, refusal = self._waiting[-1]
            if _measure_input_age(client) > self._deadline_s:
                if may_read_expired:
                    self._expired_read_at_s = now_s + _EXPIRED_INTERVAL_S
                self.resume_at_s = self._expired_read_at_s
                if not may_read_expired:
                    break
            self._waiting.pop()
            connection = self._pool.add_connection(client)
            if refusal is not None:
                connection.refuse(refusal)
            else:
                connection.handle_events(select.EPOLLIN)  # the request has usually arrived
        if not is_drained:
            self.resume_at_s = now_s
        elif not self._waiting:
            self.resume_at_s = math.inf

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


def _measure_input_age(client: socket.socket) -> float:
    """Return the time since `client` last received data, or was connected."""
    info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED.size)
    return float(_LAST_DATA_RECEIVED.unpack(info)[0]) / 1000
