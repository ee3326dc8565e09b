"""A minimal HTTP/1.1 client for thousands of servers, on non-blocking sockets and epoll.

It is hand-written because stock clients cost several times more than the server does per request
(journal/load-generator.md). A connection carries one request at a time, so no reply waits behind
another. Replies are timed by the kernel, so the caller may poll for them late.
"""

import errno
import itertools
import math
import os
import re
import resource
import select
import socket
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from mirabel.box.serving.arrival import ANCILLARY_BYTES, SO_TIMESTAMPNS, TIMESPEC
from mirabel.harness.history.requests import STATUS_NO_CONNECTION, STATUS_NO_REPLY

STATUS_INVALID_REPLY = 502

# Called exactly once per request, with its context, the status, the body and the monotonic time.
Handler = Callable[[Any, int, bytes, int], None]

# An answer fits the first size, which Python's small-object allocator serves.
_FIRST_RECEIVE_BYTES = 448
_RECEIVE_BYTES = 65_536
_HEAD_CACHE_SIZE = 4096
_RESERVED_DESCRIPTOR_COUNT = 32  # for the files that the process opens later
# A new connection costs a host about five requests. If each request to a late server opened one,
# that would keep the servers late: journal/load-generator.md.
_LATE_MEMORY_NS = 1_000_000_000
SILENT_CONNECTIONS_PER_S = 1000  # to servers whose replies are overdue
_HEAD_PATTERN = re.compile(rb"HTTP/1\.1 (\d{3}).*?\r\ncontent-length: *(\d+)", re.I | re.DOTALL)


@dataclass(slots=True, eq=False)
class Endpoint:
    family: socket.AddressFamily
    address: tuple[Any, ...]
    idle_connections: list["_Connection"] = field(default_factory=list)
    descriptors: set[int] = field(default_factory=set)  # of all its connections
    pool_size: int = 1  # so many connections may always be open
    late_until_ns: int = 0


@dataclass(slots=True, eq=False)
class _Connection:
    socket: socket.socket
    descriptor: int
    endpoint: Endpoint
    is_established: bool = False
    unsent: bytes = b""
    received: bytes = b""


class _WaitingRequest(NamedTuple):
    message: bytes
    handler: Handler
    context: Any
    since_ns: int
    deadline_ns: float


class HttpClient:
    def __init__(self) -> None:
        self._waiting: dict[Endpoint, deque[_WaitingRequest]] = {}
        self._budget_used_until_ns = 0  # each connection to a silent server advances it
        self._epoll = select.epoll()
        self._connections: dict[int, _Connection] = {}
        # By descriptor, oldest first: the handler, its context, the send's time and the deadline.
        self._requests: dict[int, tuple[Handler, Any, int, float]] = {}
        self._heads: dict[bytes, tuple[int, int, bool]] = {}
        self._wall_offset_ns = 0
        self._endpoints: set[Endpoint] = set()
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        used_count = len(os.listdir("/proc/self/fd")) + _RESERVED_DESCRIPTOR_COUNT  # noqa: PTH208
        self._connection_count_max = max(descriptor_limit - used_count, 1)

    @property
    def pending_count(self) -> int:
        return len(self._requests) + sum(map(len, self._waiting.values()))

    def open_connections(self, endpoint: Endpoint, count: int) -> None:
        endpoint.pool_size = count
        for _ in range(count):
            endpoint.idle_connections.append(self._connect(endpoint))

    def send_request(
        self,
        endpoint: Endpoint,
        message: bytes,
        handler: Handler,
        context: Any,
        now_ns: int,
        deadline_ns: float = math.inf,
    ) -> None:
        """With the duration `deadline_ns`, a request to a late server may wait for a connection.

        The newest that waits is sent first, and one that reaches its deadline gets no reply.
        """
        if idle := endpoint.idle_connections:
            connection = idle.pop()
        elif deadline_ns == math.inf or self._may_connect(endpoint, now_ns):
            connection = self._connect(endpoint)
        else:
            request = _WaitingRequest(message, handler, context, now_ns, deadline_ns)
            self._waiting.setdefault(endpoint, deque()).append(request)
            return
        self._requests[connection.descriptor] = (handler, context, now_ns, deadline_ns)
        self._write(connection, message)

    def poll_replies(self) -> None:
        """Handle what has arrived, without waiting."""
        before_ns, wall_ns = time.monotonic_ns(), time.time_ns()
        if time.monotonic_ns() - before_ns < 100_000:  # not preempted between the readings
            self._wall_offset_ns = wall_ns - before_ns
        for descriptor, events in self._epoll.poll(0):
            connection = self._connections[descriptor]
            if connection.unsent and events == select.EPOLLOUT:
                self._write(connection, connection.unsent)
            else:
                self._read(connection)
        if self._waiting:
            self._send_waiting_requests()

    def expire_requests(self, sent_before_ns: int) -> None:
        """Abandon the requests sent before `sent_before_ns`, unless their reply has arrived."""
        # Finding a dictionary's first item skips all that were deleted, so it is done only once.
        items = itertools.takewhile(lambda x: x[1][2] < sent_before_ns, self._requests.items())
        for descriptor, _ in list(items):
            self._abandon_request(descriptor)

    def _may_connect(self, endpoint: Endpoint, now_ns: int) -> bool:
        if len(endpoint.descriptors) < endpoint.pool_size:
            return True
        if now_ns < endpoint.late_until_ns:
            return False
        requests = filter(None, map(self._requests.get, endpoint.descriptors))
        if all(now_ns - sent_ns <= deadline_ns for _, _, sent_ns, deadline_ns in requests):
            return True
        until_ns = max(self._budget_used_until_ns, now_ns - 1_000_000_000)
        if (until_ns := until_ns + 1_000_000_000 // SILENT_CONNECTIONS_PER_S) <= now_ns:
            self._budget_used_until_ns = until_ns
        return until_ns <= now_ns

    def _send_waiting_requests(self) -> None:
        now_ns = time.monotonic_ns()
        for endpoint, requests in list(self._waiting.items()):
            while requests and now_ns - requests[0].since_ns > requests[0].deadline_ns:
                request = requests.popleft()
                request.handler(request.context, STATUS_NO_REPLY, b"", now_ns)
            while requests and (endpoint.idle_connections or self._may_connect(endpoint, now_ns)):
                if not endpoint.idle_connections:
                    endpoint.idle_connections.append(self._connect(endpoint))
                message, handler, context, _, deadline_ns = requests.pop()
                self.send_request(endpoint, message, handler, context, now_ns, deadline_ns)
            if not requests:
                del self._waiting[endpoint]

    def _abandon_request(self, descriptor: int) -> None:
        self._read(self._connections[descriptor])
        if descriptor in self._requests:
            self._close(self._connections[descriptor])

    def _release_descriptor(self) -> None:
        """Close an idle connection or, without one, abandon the oldest request as unanswered."""
        endpoint = max(self._endpoints, key=lambda endpoint: len(endpoint.idle_connections))
        if endpoint.idle_connections:
            self._close(endpoint.idle_connections[0])
        else:
            self._abandon_request(next(iter(self._requests)))

    def _connect(self, endpoint: Endpoint) -> _Connection:
        self._endpoints.add(endpoint)
        while len(self._connections) >= self._connection_count_max:
            self._release_descriptor()
        stream = socket.socket(endpoint.family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        # Other failures appear on the first send. This one is the generator's, not the box's.
        if stream.connect_ex(endpoint.address) == errno.EADDRNOTAVAIL:
            raise OSError(errno.EADDRNOTAVAIL, f"no local port is free for {endpoint.address}")
        connection = _Connection(stream, stream.fileno(), endpoint)
        self._connections[connection.descriptor] = connection
        endpoint.descriptors.add(connection.descriptor)
        self._epoll.register(connection.descriptor, select.EPOLLIN)
        return connection

    def _write(self, connection: _Connection, message: bytes) -> None:
        try:
            sent_count = connection.socket.send(message)
            connection.is_established = True
        except BlockingIOError:
            sent_count = 0
        except OSError:
            self._close(connection)
            return
        if sent_count < len(message) or connection.unsent:
            connection.unsent = message[sent_count:]
            events = select.EPOLLIN | (select.EPOLLOUT if connection.unsent else 0)
            self._epoll.modify(connection.descriptor, events)

    def _read(self, connection: _Connection) -> None:
        byte_count = _RECEIVE_BYTES if connection.received else _FIRST_RECEIVE_BYTES
        try:
            data, ancillary, _, _ = connection.socket.recvmsg(byte_count, ANCILLARY_BYTES)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data or connection.descriptor not in self._requests:
            self._close(connection)
            return
        data = connection.received + data
        head, separator, body = data.partition(b"\r\n\r\n")
        if separator:
            status, length, keeps_alive = self._heads.get(head) or self._parse_head(head)
        if not separator or len(body) < length:
            connection.received = data
            return
        connection.received = b""
        handler, context, sent_ns, deadline_ns = self._requests.pop(connection.descriptor)
        connection.endpoint.idle_connections.append(connection)
        if not keeps_alive or len(body) > length or connection.unsent:
            self._close(connection)
        arrival_ns = time.monotonic_ns()
        if ancillary:
            seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
            stamp_ns = seconds * 1_000_000_000 + nanoseconds - self._wall_offset_ns
            if sent_ns < stamp_ns < arrival_ns:  # false after a step of the wall clock
                arrival_ns = stamp_ns
        if arrival_ns - sent_ns > deadline_ns:
            connection.endpoint.late_until_ns = arrival_ns + _LATE_MEMORY_NS
        handler(context, status, body, arrival_ns)

    def _parse_head(self, head: bytes) -> tuple[int, int, bool]:
        """Return the status, the body's length and whether the connection stays open."""
        match = _HEAD_PATTERN.match(head)
        if match is None:
            return STATUS_INVALID_REPLY, 0, False
        if len(self._heads) >= _HEAD_CACHE_SIZE:
            self._heads.clear()
        self._heads[head] = int(match[1]), int(match[2]), b"connection: close" not in head.lower()
        return self._heads[head]

    def _close(self, connection: _Connection) -> None:
        del self._connections[connection.descriptor]
        connection.endpoint.descriptors.remove(connection.descriptor)
        connection.socket.close()
        request = self._requests.pop(connection.descriptor, None)
        if request is None:
            connection.endpoint.idle_connections.remove(connection)
        else:
            status = STATUS_NO_REPLY if connection.is_established else STATUS_NO_CONNECTION
            request[0](request[1], status, b"", time.monotonic_ns())
