"""Bounds what a listener's clients make it hold: memory, connections and running handlers.

aiohttp has no such totals, so memory is estimated from the bytes that it is given.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import cast

from aiohttp import StreamReader, web
from aiohttp.typedefs import Handler

from mirabel.coordinator.api.replies import RequestError, create_error_reply

# A download is cut if one chunk takes this long. The box resumes it.
WRITE_TIMEOUT_S = 120.0
HEAD_BYTES_MAX = 32 << 10
# The requests of one connection that have arrived and that no handler has yet.
QUEUED_BYTES_MAX = 8 << 20
# All connections that have not shown a credential. A flood of new boxes' queued uploads must fit.
ANONYMOUS_BYTES_MAX = 1 << 30
# At the limit of connections, one without a credential gives way to a new one after this long.
EVICTION_AGE_MIN_S = 10.0
# A handler may run this long after its client has left, so only one that hangs is cancelled.
ABANDONED_REQUEST_TIMEOUT_S = 10.0
CONNECTION_BYTES = 32 << 10
HEADER_BYTES = 256
QUEUED_HEADER_COUNT_MAX = 32 * 128  # aiohttp's limits on requests, and on the headers of each
# A head is kept as bytes and as text, which takes up to four bytes a character.
HEAD_EXPANSION_FACTOR = 5
HEAD_COPY_COUNT = 3  # in a gateway, in its request to the replica, and in the replica
DIVERTED_CHUNK_COUNT_MAX = 128  # one system call writes at most 1,024
_FILLER = bytes(256 << 10)

_current_connection = ContextVar["Connection"]("current_connection")


class ConnectionSet:
    def __init__(self, anonymous_bytes_max: float) -> None:
        self.connections: set[Connection] = set()
        self._anonymous = OrderedDict[Connection, int]()  # the bytes of each, the oldest first
        self._free_bytes = anonymous_bytes_max

    def add_connection(self, connection: "Connection") -> None:
        self.connections.add(connection)
        self._anonymous[connection] = 0

    def remove_connection(self, connection: "Connection") -> None:
        self.connections.discard(connection)
        self.exempt_connection(connection)

    def exempt_connection(self, connection: "Connection") -> None:
        self._free_bytes += self._anonymous.pop(connection, 0)

    def record_size(self, connection: "Connection", byte_count: int) -> None:
        """Abort the oldest anonymous connections while their total exceeds the limit."""
        if connection in self._anonymous:
            self._free_bytes -= byte_count - self._anonymous[connection]
            self._anonymous[connection] = byte_count
            while self._free_bytes < 0:
                next(iter(self._anonymous)).abort()

    def evict_connection(self) -> bool:
        """Return whether an anonymous connection was old enough to be aborted."""
        oldest = next(iter(self._anonymous), None)
        if oldest is None or time.monotonic() - oldest.accepted_at < EVICTION_AGE_MIN_S:
            return False
        oldest.abort()
        return True


@dataclass(slots=True)
class _DivertedBody:
    reader: StreamReader
    bytes_max: int
    chunks: list[bytes] = field(default_factory=list)
    byte_count: int = 0


class Connection(asyncio.Protocol):
    """Passes a transport's events to aiohttp. The application needs `track_request`."""

    def __init__(
        self, owner: ConnectionSet, create_protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        self._owner = owner
        self._create_protocol = create_protocol
        self._protocol = asyncio.Protocol()
        self._transport: asyncio.Transport | None = None
        self._body: StreamReader | None = None  # of the latest request that a handler got
        self._buffer_bytes = self._queued_bytes = self._request_bytes = 0
        self._queued_line_count = 0
        self._is_upgraded = False
        self._diverted: _DivertedBody | None = None
        self._write_timer: asyncio.TimerHandle | None = None  # while writing is paused
        self.accepted_at = time.monotonic()
        self.task: asyncio.Task[object] | None = None  # the handshake, and then each handler
        self.abandoned_timeout_s = ABANDONED_REQUEST_TIMEOUT_S
        owner.add_connection(self)

    def abort(self) -> None:
        self.abandoned_timeout_s = 0.0
        self._owner.remove_connection(self)
        if self._transport is not None:
            self._transport.abort()
        elif self.task is not None:
            self.task.cancel()

    def upgrade(self) -> None:
        self._owner.exempt_connection(self)
        self._is_upgraded = True

    def reserve_buffers(self, byte_count: int) -> None:
        self._buffer_bytes = CONNECTION_BYTES + byte_count
        self._record_size()

    async def handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._body, body_bytes = request.content, request.content.total_bytes
        lines = [request.raw_path, *map(b": ".join, request.raw_headers)]
        if (size := sum(map(len, lines))) > HEAD_BYTES_MAX:
            message = f"the request's head has {size} bytes; the limit is {HEAD_BYTES_MAX}"
            refusal = create_error_reply(RequestError(431, "too_large", message))
            refusal.force_close()
            return refusal
        # The constant covers the method, the version and the line ends.
        head_bytes = HEAD_EXPANSION_FACTOR * (size + 32 * len(lines))
        dequeued_bytes = head_bytes + HEAD_EXPANSION_FACTOR * body_bytes
        self._queued_bytes = max(0, self._queued_bytes - dequeued_bytes)
        # The body's line ends are unknown, but each that remains takes two of the queued bytes.
        self._queued_line_count = min(
            max(0, self._queued_line_count - len(lines) - 1),
            self._queued_bytes // (2 * HEAD_EXPANSION_FACTOR),
        )
        head_bytes += HEADER_BYTES * (len(lines) + 1)
        self._request_bytes = HEAD_COPY_COUNT * head_bytes + body_bytes
        self._record_size()
        self.task, self.abandoned_timeout_s = asyncio.current_task(), ABANDONED_REQUEST_TIMEOUT_S
        try:
            response = await handler(request)
        finally:
            self.task = None
        # Every such reply shows that this process, or its replica, has checked a credential.
        if (
            response.status < 400
            and request.path.startswith("/v1/")
            and request.path != "/v1/health"
        ):
            self._owner.exempt_connection(self)
        return response

    async def read_arrived(self, reader: StreamReader, bytes_max: int) -> list[bytes]:
        """Return what the kernel has of a body, whose `reader` is empty and lacks `bytes_max`.

        These bytes bypass aiohttp, whose parser and reader would each copy them in small parts.
        """
        body = self._diverted = _DivertedBody(reader, bytes_max)
        try:
            chunk_count = -1
            while self._diverted is body and chunk_count < (chunk_count := len(body.chunks)):
                await asyncio.sleep(0)  # the event loop reads the socket once
        finally:
            self._end_diversion()
        return body.chunks

    def _divert_data(self, body: _DivertedBody, data: bytes) -> bytes:
        """Return the part of `data` that is for aiohttp."""
        body.chunks.append(chunk := data[: body.bytes_max - body.byte_count])
        body.byte_count += len(chunk)
        if body.byte_count == body.bytes_max or len(body.chunks) == DIVERTED_CHUNK_COUNT_MAX:
            self._end_diversion()
        return data[len(chunk) :]

    def _end_diversion(self) -> None:
        """The parser gets filler for the diverted bytes, so that it finds the body's end."""
        body, self._diverted = self._diverted, None
        if body is not None:
            for offset in range(0, body.byte_count, len(_FILLER)):
                self._protocol.data_received(_FILLER[: body.byte_count - offset])
                body.reader.read_nowait()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self.task = cast(asyncio.Transport, transport), None
        self._protocol = self._create_protocol()
        token = _current_connection.set(self)  # the task that aiohttp starts here inherits it
        self._protocol.connection_made(transport)
        _current_connection.reset(token)

    def data_received(self, data: bytes) -> None:
        if self._diverted is not None and not (data := self._divert_data(self._diverted, data)):
            return
        body, previous_bytes = self._body, self._body.total_bytes if self._body else 0
        self._protocol.data_received(data)
        # aiohttp bounds the body that a handler reads. Only other bytes can be queued requests.
        if not self._is_upgraded and (body is None or body.is_eof()):
            data = data[body.total_bytes - previous_bytes :] if body else data
            self._queued_bytes += HEAD_EXPANSION_FACTOR * len(data)
            self._queued_line_count += min(data.count(b"\r\n"), QUEUED_HEADER_COUNT_MAX)
            self._record_size()
            if self._estimate_queue_bytes() > QUEUED_BYTES_MAX:
                self.abort()

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()
        self._check_write_progress(math.inf)
        self._record_size()

    def resume_writing(self) -> None:
        self._cancel_write_timer()
        self._protocol.resume_writing()

    def connection_lost(self, error: Exception | None) -> None:
        self._owner.remove_connection(self)
        self._cancel_write_timer()
        self._diverted = None
        self._protocol.connection_lost(error)
        if self.task is None and self._body is not None and not self._body.is_eof():
            self._body.feed_eof()  # aiohttp would keep an answered request for 10 s to drain it
        self._protocol, self._transport, self._body = asyncio.Protocol(), None, None
        if self.task is not None:
            loop = asyncio.get_running_loop()
            timer = loop.call_later(self.abandoned_timeout_s, self.task.cancel)
            self.task.add_done_callback(lambda _: timer.cancel())

    def _check_write_progress(self, previous_bytes: float) -> None:
        """Abort if the client reads nothing. One that keeps sending defeats TCP_USER_TIMEOUT."""
        self._cancel_write_timer()
        if self._transport is None or self._transport.is_closing():
            return
        if (unsent_bytes := self._transport.get_write_buffer_size()) >= previous_bytes:
            self.abort()
        else:
            self._write_timer = asyncio.get_running_loop().call_later(
                WRITE_TIMEOUT_S, self._check_write_progress, unsent_bytes
            )

    def _cancel_write_timer(self) -> None:
        if self._write_timer is not None:
            self._write_timer.cancel()

    def _estimate_queue_bytes(self) -> int:
        return self._queued_bytes + HEADER_BYTES * self._queued_line_count

    def _record_size(self) -> None:
        byte_count = self._buffer_bytes + self._estimate_queue_bytes() + self._request_bytes
        if self._transport is not None and not self._transport.is_closing():
            byte_count += self._transport.get_write_buffer_size()
        self._owner.record_size(self, byte_count)


CONNECTION = web.RequestKey("connection", Connection)


@web.middleware
async def track_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    request[CONNECTION] = connection = _current_connection.get()
    return await connection.handle_request(request, handler)


def upgrade_connection() -> None:
    """The calling handler has checked a credential, and its own protocol bounds the input."""
    _current_connection.get().upgrade()


def cancel_on_disconnect() -> None:
    """Have the calling handler cancelled as soon as its client leaves."""
    _current_connection.get().abandoned_timeout_s = 0.0
