"""Accept connections, within the limit and by deadline, and run their TLS handshakes."""

import bisect
import contextlib
import ctypes
import errno
import fcntl
import functools
import itertools
import logging
import math
import operator
import os
import resource
import socket
import time

from mirabel.box.serving.arrival import measure_ages
from mirabel.box.serving.connection import ConnectionPool
from mirabel.box.serving.http import HttpError
from mirabel.common.errors import InputError, OperationError

logger = logging.getLogger(__name__)

_LISTEN_BACKLOG = 4096
# Per iteration of the event loop. Accepting costs about a tenth of answering a first request.
_ACCEPT_COUNT_MAX = 256
_TIME_SLICE_S = 0.0025
_BACKLOG_CONNECTION_COUNT = 8
_WAIT_FRACTION_MAX = 0.15  # of the deadline; a connection that has waited longer goes first
_NEWEST_TURN_INTERVAL = 8  # so that some requests are answered, however long the backlog
# Connections that are already late are read at this pace, which takes a few per cent of a core.
_EXPIRED_READ_COUNT, _EXPIRED_INTERVAL_S = 8, 0.025
# Connections over the limit stay open until the client has read their refusal, up to this many.
_REFUSED_CONNECTION_COUNT_MAX = 64
_RESERVED_DESCRIPTOR_COUNT = 128
_REQUEST_LINE_BYTES_MAX = 512
_libc = ctypes.PyDLL(None, use_errno=True)  # keeps the GIL, which a worker would take each time


def count_connection_descriptors() -> int:
    """Return how many connections the hard limit on open files allows. The server raises to it."""
    _, descriptor_count_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    if descriptor_count_max <= _RESERVED_DESCRIPTOR_COUNT:
        raise InputError(
            f"the limit on open files (ulimit -n) is {descriptor_count_max}; a box needs "
            f"{_RESERVED_DESCRIPTOR_COUNT}, and one more for each connection"
        )
    return descriptor_count_max - _RESERVED_DESCRIPTOR_COUNT


class Acceptor:
    """After a pause, the listen queue holds thousands of requests that have already expired.

    Taking them in order would make new requests late too, so the whole queue is accepted quickly
    and the newest connections are read first. Those that were late before that began are read
    slowly, unless a new request arrives on them.

    In a lasting backlog that order would starve the oldest, so they get most turns once they have
    waited for a part of the deadline, and until it has passed.
    """

    def __init__(self, listener: socket.socket, pool: ConnectionPool, deadline_s: float) -> None:
        self.resume_at_s = math.inf  # when to call `accept_connections` again
        self._deadline_s = deadline_s
        self._bound_socket: socket.socket | None = listener  # until it listens
        self._listener: socket.socket | None = None
        self._pool = pool
        self._wrap_descriptor = functools.partial(socket.socket, listener.family, listener.type, 0)
        self._waiting: list[tuple[float, int, HttpError | None]] = []  # since when, and descriptor
        self._turn_count = 0
        self._expired: dict[socket.socket, HttpError | None] = {}
        self._expired_read_at_s = -math.inf
        self._backlog_since_s = math.inf  # when work on the present listen queue began
        pool.handshakes.on_added = self._schedule_turn
        self._count_max = min(pool.settings.connection_count_max, count_connection_descriptors())
        self._refusal = HttpError(503, f"refused: connections (the limit is {self._count_max})")
        # Grow the descriptor table now. In a process with threads, growing it waits for an RCU
        # grace period, which takes tens of milliseconds.
        os.close(fcntl.fcntl(listener, fcntl.F_DUPFD, self._count_max))
        listener.setblocking(False)
        if listener.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            self.start_listening()

    def start_listening(self) -> None:
        """Until the first call the kernel refuses connections, so no request waits for a boot."""
        listener, self._bound_socket = self._bound_socket, None
        if listener is None:
            return
        try:
            listener.listen(_LISTEN_BACKLOG)
        except OSError as error:  # another process has begun to listen since the bind
            raise OperationError(f"cannot listen on {listener.getsockname()}: {error}") from None
        self._listener = listener
        self._pool.loop.register(listener.fileno(), lambda _: self.accept_connections())

    def accept_connections(self) -> None:
        """Also call this periodically: no event follows a failure such as ENFILE."""
        self._backlog_since_s = min(self._backlog_since_s, time.monotonic())
        is_drained, now_s = self._accept_queue(_ACCEPT_COUNT_MAX), time.monotonic()
        while self._waiting:
            index = self._select_connection(now_s)
            accepted_at_s, descriptor, refusal = self._waiting.pop(index)
            client = self._wrap_descriptor(descriptor)
            measured_at_s, ages_s = time.monotonic(), measure_ages(client)
            if measured_at_s - ages_s[1] + self._deadline_s >= self._backlog_since_s:
                self._read_connection(client, refusal, measured_at_s, ages_s)
            elif is_drained:
                self._expired[client] = refusal
                handler = functools.partial(self._handle_expired_events, client)
                self._pool.loop.register(client.fileno(), handler)
            else:  # every request that can still be on time is behind this one
                self._waiting.insert(index, (accepted_at_s, client.detach(), refusal))
                self._accept_queue(_LISTEN_BACKLOG)
                break
            if time.monotonic() > now_s + _TIME_SLICE_S:
                break
        if self._expired and now_s >= self._expired_read_at_s:
            self._expired_read_at_s = now_s + (_EXPIRED_INTERVAL_S if self._listener else 0.0)
            for client in list(itertools.islice(self._expired, _EXPIRED_READ_COUNT)):
                self._read_expired_connection(client)
        if self._waiting or not is_drained:
            self.resume_at_s = now_s
        else:
            self._backlog_since_s = math.inf
            self.resume_at_s = self._expired_read_at_s if self._expired else math.inf
        if self._pool.handshakes.run_handshakes():
            self._schedule_turn()

    def has_backlog(self) -> bool:
        return len(self._waiting) > _BACKLOG_CONNECTION_COUNT

    def stop_listening(self) -> None:
        self._bound_socket = None
        self.accept_connections()
        self._accept_queue(_LISTEN_BACKLOG)  # the shutdown resets those that it leaves
        self.resume_at_s = -math.inf
        if self._listener is not None:
            self._pool.loop.unregister(self._listener.fileno())
            # Unlike close(), this also affects the copies that other processes inherited.
            self._listener.shutdown(socket.SHUT_RD)
            self._listener = None

    def read_remaining_connections(self) -> None:
        """Call this after `stop_listening`, which also ends the pacing of expired connections."""
        while self._waiting or self._expired:
            self.accept_connections()

    def _select_connection(self, now_s: float) -> int:
        """Return the index in `_waiting` of the next connection to read."""
        waiting, due_s = self._waiting, now_s - _WAIT_FRACTION_MAX * self._deadline_s
        self._turn_count += 1
        if waiting[0][0] < due_s and self._turn_count % _NEWEST_TURN_INTERVAL:
            index = bisect.bisect(waiting, now_s - self._deadline_s, key=operator.itemgetter(0))
            if index < len(waiting) and waiting[index][0] < due_s:
                return index
        return len(waiting) - 1

    def _schedule_turn(self) -> None:
        self.resume_at_s = -math.inf

    def _read_connection(
        self,
        client: socket.socket,
        refusal: HttpError | None,
        now_s: float,
        ages_s: tuple[float, float],
    ) -> None:
        connection_age_s, input_age_s = ages_s
        connection = self._pool.add_connection(client)
        if refusal is not None:
            if input_age_s > self._deadline_s and _has_inference_request(client):
                self._pool.on_late_refusal(now_s)
            connection.refuse(refusal)
        else:  # the request has usually arrived
            connection.read_first_input(now_s - connection_age_s)

    def _read_expired_connection(self, client: socket.socket) -> None:
        self._pool.loop.unregister(client.fileno())
        self._read_connection(
            client, self._expired.pop(client), time.monotonic(), measure_ages(client)
        )

    def _handle_expired_events(self, client: socket.socket, mask: int) -> None:
        if measure_ages(client)[1] <= self._deadline_s:
            self._read_expired_connection(client)

    def _accept_queue(self, count_max: int) -> bool:
        """Return False if the listen queue may hold more connections."""
        if self._listener is None:
            return True
        listener_descriptor = self._listener.fileno()
        for _ in range(count_max):
            # `socket.accept` takes twice as long, since it creates an object.
            descriptor = _libc.accept4(listener_descriptor, None, None, os.O_CLOEXEC)
            if descriptor >= 0:
                self._queue_connection(descriptor)
            elif (error_number := ctypes.get_errno()) != errno.ECONNABORTED:
                if error_number != errno.EAGAIN:
                    logger.warning("accept_failed", extra={"error": os.strerror(error_number)})
                return True
        return False

    def _queue_connection(self, descriptor: int) -> None:
        unread_count = len(self._waiting) + len(self._expired)
        excess_count = len(self._pool.connections) + unread_count - self._count_max
        if excess_count < 0 or self._pool.evict_connection():
            self._waiting.append((time.monotonic(), descriptor, None))
            return
        self._pool.refusal_counts["connections"] += 1
        if excess_count < _REFUSED_CONNECTION_COUNT_MAX and self._pool.tls_context is None:
            self._waiting.append((time.monotonic(), descriptor, self._refusal))
        else:
            os.close(descriptor)


def _has_inference_request(client: socket.socket) -> bool:
    with contextlib.suppress(OSError):
        return b"/infer HTTP/" in client.recv(_REQUEST_LINE_BYTES_MAX, socket.MSG_PEEK)
    return False
