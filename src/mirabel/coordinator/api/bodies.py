"""The size of a request's body, and the bodies that are read into memory."""

import asyncio
import io
from collections.abc import AsyncIterator
from typing import NamedTuple

from aiohttp import web

from mirabel.coordinator.api.replies import RequestError

# A body that makes no progress for this long is cut. A box resumes its upload.
STALL_TIMEOUT_S = 30.0
READ_CHUNK_BYTES = 192 << 10  # aiohttp reads ahead of a large body's consumer by twice this


class DeferredBody(NamedTuple):
    """A body that waits at a gateway until `ReplicaPort.save_body` asks for it."""

    size: int
    process_index: int
    token: str


DEFERRED_BODY_HEADER = "Mirabel-Deferred-Body"  # its fields, separated by spaces
DEFERRED_BODY = web.RequestKey("deferred_body", DeferredBody)


async def read_small_body(request: web.Request, bytes_max: int) -> bytes:
    get_content_length(request, bytes_max)
    if request.content.is_eof():
        return request.content.read_nowait()
    async with asyncio.timeout(STALL_TIMEOUT_S):
        return await request.read()


async def read_large_body(
    request: web.Request, bytes_max: int, content: io.BytesIO | None = None
) -> bytes:
    """Read the rest of a body. Nothing limits how many run, so do not call it for a box."""
    get_content_length(request, bytes_max)
    content = content or io.BytesIO()
    request.content.set_read_chunk_size(READ_CHUNK_BYTES)
    async for chunk in iterate_body(request):
        content.write(chunk)
    return content.getvalue()


async def iterate_body(request: web.Request) -> AsyncIterator[bytes]:
    while not request.content.at_eof():
        async with asyncio.timeout(STALL_TIMEOUT_S):
            chunk = await request.content.readany()
        yield chunk


def get_content_length(request: web.Request, bytes_max: int) -> int:
    size = body.size if (body := request.get(DEFERRED_BODY)) else request.content_length
    if size is None:
        raise RequestError(411, "length_required", "Content-Length is missing")
    if size > bytes_max:
        raise RequestError(413, "too_large", f"the body has {size} bytes; the limit is {bytes_max}")
    return size
