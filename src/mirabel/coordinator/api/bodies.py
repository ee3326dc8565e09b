"""Large request and response bodies, moved with bounded memory."""

import asyncio
import socket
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

_DISCARDED = memoryview(bytearray(1 << 20))


def limit_receive_buffer(request: web.Request) -> None:
    """Keep the bodies that wait on this connection at their sender. Call it before reading one.

    The kernel would grow the buffer during one upload until it holds all of the next. Thousands of
    those exceed `tcp_mem`, and the kernel then drops packets on every connection.
    """
    if (peer_socket := request.get_extra_info("socket")) is not None:
        peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)


async def receive_body(request: web.Request, buffer: memoryview, timeout_s: float) -> int:
    """Fill `buffer` with the next bytes of the body, and return how many arrived.

    The count is short after `timeout_s`, or if the connection is lost. The next call then raises.
    """
    received_bytes = 0
    if request.transport is None:
        raise ConnectionResetError("the connection was lost")
    connection = cast(Connection, request.transport)
    while received_bytes < len(buffer):
        chunk = request.content.read_nowait(len(buffer) - received_bytes)
        if not chunk:
            rest = buffer[received_bytes:]
            return received_bytes + await connection.receive_into(request.content, rest, timeout_s)
        buffer[received_bytes : received_bytes + len(chunk)] = chunk
        received_bytes += len(chunk)
    return received_bytes


async def discard_body(request: web.Request, timeout_s: float) -> None:
    """Skip the rest of a refused body. aiohttp would do so too, but 16 kB at a time."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while not request.content.at_eof() and (remaining_s := deadline - loop.time()) > 0:
        if not request.content.read_nowait():
            unread_bytes = (request.content_length or 0) - request.content.total_bytes
            if not await receive_body(request, _DISCARDED[:unread_bytes], remaining_s):
                return


async def read_small_body(request: web.Request, bytes_max: int) -> bytes:
    get_content_length(request, bytes_max)
    async with asyncio.timeout(STALL_TIMEOUT_S):
        return await request.read()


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
    await response.prepare(request)
    try:
        for offset in range(0, len(view), WRITE_CHUNK_BYTES):
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await response.write(view[offset : offset + WRITE_CHUNK_BYTES])
    except (ConnectionError, TimeoutError):
        # The status has been sent, so closing the connection is the only way to report failure.
        if request.transport is not None:
            request.transport.abort()
    return response
