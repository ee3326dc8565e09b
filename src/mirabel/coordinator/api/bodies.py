"""Large request and response bodies, moved with bounded memory."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Iterator
from typing import cast

from aiohttp import hdrs, web

from mirabel.common.files import Bytes
from mirabel.coordinator.api.connection import Connection
from mirabel.coordinator.api.replies import RequestError

WRITE_CHUNK_BYTES = 1 << 20
# A download is cut if one chunk takes this long. The box resumes it.
WRITE_TIMEOUT_S = 120.0
# An upload that makes no progress for this long is cut. The box resumes it.
STALL_TIMEOUT_S = 30.0
# Linux doubles this. The result bounds what an upload moves per round trip.
RECEIVE_BUFFER_BYTES = 256 << 10

_FILLER = bytes(256 << 10)
_DISCARDED = memoryview(bytearray(1 << 20))


def limit_receive_buffer(request: web.Request) -> None:
    """Keep the bodies that wait on this connection at their sender. Call it before reading one.

    The kernel would grow the buffer during one upload until it holds all of the next. Thousands of
    those exceed `tcp_mem`, and the kernel then drops packets on every connection.
    """
    if (peer_socket := request.get_extra_info("socket")) is not None:
        peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        # With a fixed buffer, the kernel no longer raises the window from its initial 64 kB.
        peer_socket.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, 2 * RECEIVE_BUFFER_BYTES
        )


class BodyReader:
    """Reads the rest of a request's body from the socket into the caller's buffers."""

    def __init__(self, connection: Connection, prefix: bytes, unread_bytes: int) -> None:
        self._connection = connection
        self._prefix = memoryview(prefix)  # what aiohttp had already received
        self.unread_bytes = unread_bytes  # what is still to come from the socket
        self.started_at = time.monotonic()

    @property
    def remaining_bytes(self) -> int:
        return len(self._prefix) + self.unread_bytes

    async def wait_for_bytes(self, byte_count: int, timeout_s: float) -> bool:
        """Return whether about `byte_count` bytes, or the rest of the body, arrive in time."""
        missing_bytes = min(byte_count - len(self._prefix), self.unread_bytes)
        return missing_bytes <= 0 or await self._connection.wait_for_input(missing_bytes, timeout_s)

    async def wait_for_turn(self) -> None:
        await self._connection.wait_for_transfer_turn(self.started_at)

    def read_available(self, buffer: memoryview) -> int:
        """Move what has arrived into `buffer`, and return the count.

        If the connection is lost, raise `ConnectionResetError` once every byte has been read.
        """
        prefix_bytes = min(len(self._prefix), len(buffer))
        buffer[:prefix_bytes] = self._prefix[:prefix_bytes]
        self._prefix = self._prefix[prefix_bytes:]
        if not prefix_bytes and self._connection.is_closing():
            raise ConnectionResetError("the connection was lost")
        socket_bytes = self._connection.read_available(buffer[prefix_bytes:][: self.unread_bytes])
        self.unread_bytes -= socket_bytes
        return prefix_bytes + socket_bytes

    async def receive_into(self, buffer: memoryview, timeout_s: float) -> int:
        """Fill `buffer` with the next bytes, and return how many arrived.

        The count is short if the connection is lost, or if there is no input after `timeout_s`.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        received_bytes, is_ready = 0, True
        with contextlib.suppress(ConnectionResetError):
            while is_ready and (rest := buffer[received_bytes:][: self.remaining_bytes]):
                is_ready = await self.wait_for_bytes(len(rest), max(deadline - loop.time(), 0.0))
                received_bytes += self.read_available(rest)
        return received_bytes


@contextlib.contextmanager
def open_body(request: web.Request) -> Iterator[BodyReader]:
    """Take the rest of a body with a `Content-Length` from aiohttp, for the length of the block.

    aiohttp is then fed as many filler bytes as it missed, so it still finds the next request.
    """
    connection, stream = _get_connection(request), request.content
    prefix = b"".join(iter(stream.read_nowait, b""))
    unread_bytes = max((request.content_length or 0) - stream.total_bytes, 0)
    reader = BodyReader(connection, prefix, unread_bytes)
    with connection.borrow_input():
        try:
            yield reader
        finally:
            missed_bytes = 0 if connection.is_closing() else unread_bytes - reader.unread_bytes
            if not reader.unread_bytes:
                stream.set_read_chunk_size(len(_FILLER))  # saves a pause for each chunk
            for offset in range(0, missed_bytes, len(_FILLER)):
                request.protocol.data_received(_FILLER[: missed_bytes - offset])
                while stream.exception() is None and stream.read_nowait():
                    pass


async def discard_body(request: web.Request, timeout_s: float) -> None:
    """Skip the rest of a refused body. aiohttp would do so too, but 16 kB at a time."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not request.content.is_eof():
                # Reopening bounds the filler that is fed at once, whatever the body's length.
                with open_body(request) as body:
                    await body.wait_for_turn()
                    if not await body.receive_into(_DISCARDED, timeout_s):
                        return


async def read_small_body(request: web.Request, bytes_max: int) -> bytes:
    get_content_length(request, bytes_max)
    if request.content.is_eof():
        return request.content.read_nowait()
    async with asyncio.timeout(STALL_TIMEOUT_S):
        return await request.read()


async def read_large_body(request: web.Request, bytes_max: int) -> bytes:
    """Read a body into memory. Call it only for the operator: nothing limits how many run."""
    buffer = memoryview(bytearray(get_content_length(request, bytes_max)))
    with open_body(request) as body:
        while remaining_bytes := body.remaining_bytes:
            if not await body.receive_into(buffer[-remaining_bytes:], STALL_TIMEOUT_S):
                raise TimeoutError(f"the body stopped {remaining_bytes} bytes before its end")
    return bytes(buffer)


def get_content_length(request: web.Request, bytes_max: int) -> int:
    size = request.content_length
    if size is None:
        raise RequestError(411, "length_required", "Content-Length is missing")
    if size > bytes_max:
        raise RequestError(413, "too_large", f"the body has {size} bytes; the limit is {bytes_max}")
    return size


async def send_content(request: web.Request, content: Bytes) -> web.StreamResponse:
    """Send immutable `content`, or the part of it that a `Range` header selects."""
    view = memoryview(content)
    response = web.StreamResponse(headers={hdrs.ACCEPT_RANGES: "bytes"})
    if hdrs.RANGE in request.headers:
        try:
            start, stop, _ = request.http_range.indices(len(view))
        except ValueError:
            start = stop = 0
        if start >= stop:
            raise RequestError(416, "invalid_range", f"Range selects none of the {len(view)} bytes")
        response.set_status(206)
        response.headers[hdrs.CONTENT_RANGE] = f"bytes {start}-{stop - 1}/{len(view)}"
        view = view[start:stop]
    response.content_length = len(view)
    await response.prepare(request)  # the head shows a waiting box that the replica is alive
    try:
        await _get_connection(request).wait_for_transfer_turn(time.monotonic())
        for offset in range(0, len(view), WRITE_CHUNK_BYTES):
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await response.write(view[offset : offset + WRITE_CHUNK_BYTES])
    except (ConnectionError, TimeoutError):
        # The status has been sent, so closing the connection is the only way to report failure.
        if request.transport is not None:
            request.transport.abort()
    return response


def _get_connection(request: web.Request) -> Connection:
    if request.transport is None:
        raise ConnectionResetError("the connection was lost")
    return cast(Connection, request.transport)
