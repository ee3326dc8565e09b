"""Large request and response bodies, moved with bounded memory."""

import asyncio

from aiohttp import StreamReader, hdrs, web

from mirabel.common.files import Bytes
from mirabel.coordinator.api.replies import RequestError

WRITE_CHUNK_BYTES = 256 << 10
# A transfer that makes no progress for this long is cut. The box resumes it.
STALL_TIMEOUT_S = 30.0


class BodyReader:
    """Fills a buffer from a stream. `received_bytes` stays valid after a timeout or an error."""

    def __init__(self, stream: StreamReader, buffer: memoryview) -> None:
        self._stream = stream
        self._buffer = buffer
        self.received_bytes = 0

    async def fill_buffer(self) -> None:
        while (missing_bytes := len(self._buffer) - self.received_bytes) > 0:
            chunk = await self._stream.read(min(missing_bytes, WRITE_CHUNK_BYTES))
            if not chunk:
                raise ConnectionResetError(f"the body ended {missing_bytes} bytes early")
            self._buffer[self.received_bytes : self.received_bytes + len(chunk)] = chunk
            self.received_bytes += len(chunk)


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
            async with asyncio.timeout(4 * STALL_TIMEOUT_S):
                await response.write(view[offset : offset + WRITE_CHUNK_BYTES])
    except (ConnectionError, TimeoutError):
        # The status has been sent, so closing the connection is the only way to report failure.
        if request.transport is not None:
            request.transport.abort()
    return response
