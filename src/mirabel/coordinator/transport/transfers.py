"""Moves large bodies on this process's connections: into files, from files and from memory.

A box's transfer takes a turn for each chunk, oldest first, so that under overload some finish
instead of all being late. A transfer between replicas takes none.
"""

import asyncio
import contextlib
import errno
import io
import math
import os
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
from aiohttp import hdrs, web

from mirabel.common.files import Bytes
from mirabel.coordinator.api.bodies import STALL_TIMEOUT_S
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.storage.disk import check_free_space
from mirabel.coordinator.storage.spool import open_descriptor
from mirabel.coordinator.transport.connections import CONNECTION, WRITE_TIMEOUT_S
from mirabel.coordinator.transport.interim_replies import AWAITS_BODY
from mirabel.coordinator.transport.turns import TurnQueue
from mirabel.scheduling.upload_timing import WAIT_LIMIT_MAX_S
from mirabel.wire.resolver import LastAddressResolver

CHUNKS_PER_ITERATION = 4  # a handshake takes about as long
# While uploads of this total size wait for the replica, the others stay at their senders. It caps
# the rate, since forwarding an update can take seconds on a WAN.
BACKLOG_BYTES_MAX = 256 << 20
BACKLOG_UPLOAD_BYTES_MIN = 512 << 10  # a smaller upload counts as this much
# A chunk that waits for its write is in this process's memory, so this many fill the backlog.
UNWRITTEN_CHUNK_COUNT_MAX = 32
# The kernel collects this much of a body before the event loop wakes for it.
COLLECTED_BYTES = 256 << 10
# Less is read after this long, which bounds what a box resends after a silent cut.
COLLECTION_TIMEOUT_S = 2.0
# The TLS and HTTP layers may have taken this much of a body from the kernel without delivering it.
UNDELIVERED_BYTES_MAX = 64 << 10
# Linux doubles this. The result bounds what an upload moves per round trip.
RECEIVE_BUFFER_BYTES = 256 << 10
COPIED_BYTES_MAX = 16 << 20  # of a reply to a peer that is written at once
WRITE_CHUNK_BYTES = 512 << 10
FILE_WRITE_BYTES_MAX = 2 << 20
PEER_CHUNK_COUNT_MAX = 512
# aiohttp reuses the connection that has been idle longest, so a pool shrinks only to the number of
# requests in this time. It is also shorter than a reboot, after which every pooled one is stale.
CLIENT_KEEPALIVE_S = 2.0


def create_session(
    connector: aiohttp.BaseConnector,
    request_class: type[aiohttp.ClientRequest] = aiohttp.ClientRequest,
) -> aiohttp.ClientSession:
    """Create a session that has no timeout, and changes neither headers nor bodies."""
    return aiohttp.ClientSession(
        connector=connector,
        request_class=request_class,
        cookie_jar=aiohttp.DummyCookieJar(),
        timeout=aiohttp.ClientTimeout(),
        skip_auto_headers=(hdrs.ACCEPT, hdrs.ACCEPT_ENCODING, hdrs.CONTENT_TYPE, hdrs.USER_AGENT),
        auto_decompress=False,
    )


def create_connector(context: ssl.SSLContext | None) -> aiohttp.TCPConnector:
    """For connections to replicas on other machines."""
    return aiohttp.TCPConnector(
        ssl=context or True,
        resolver=LastAddressResolver(),
        limit=0,
        keepalive_timeout=CLIENT_KEEPALIVE_S,
    )


class Transfers:
    def __init__(self, peer_context: ssl.SSLContext | None) -> None:
        self._peer_session = create_session(create_connector(peer_context))
        self.upload_turns = TurnQueue(CHUNKS_PER_ITERATION, BACKLOG_BYTES_MAX)
        # The latest chunk of an update that can still arrive in time, on `time.monotonic`.
        self.received_at = -math.inf
        self._download_turns = TurnQueue(CHUNKS_PER_ITERATION)
        # A hung disk must not block the event loop, and a peer's file must not wait for a box's.
        self._box_executor = ThreadPoolExecutor(1, "box-files")
        self._peer_executor = ThreadPoolExecutor(1, "peer-files")

    async def close(self) -> None:
        self._box_executor.shutdown(wait=False)
        self._peer_executor.shutdown(wait=False)
        await self._peer_session.close()

    def track_upload(self, request: web.Request) -> contextlib.AbstractContextManager[None]:
        """Count an upload in the backlog. No one length, which may be false, fills it."""
        size = max(request.content_length or 0, BACKLOG_UPLOAD_BYTES_MIN)
        return self.upload_turns.track_backlog(min(size, BACKLOG_BYTES_MAX // 8))

    async def save_body(
        self, request: web.Request, path: Path, offset: int, is_from_box: bool
    ) -> None:
        """Write the body into `path` from `offset`. After an error, the file has a prefix of it.

        The first byte creates the file. Removing the file stops the transfer.
        """
        loop, started_s = asyncio.get_running_loop(), time.monotonic()
        start_offset, end_offset = offset, offset + (request.content_length or 0)
        if is_from_box:
            limit_receive_buffer(request)
        try:
            while offset < end_offset:
                if is_from_box:
                    await self.upload_turns.wait_for_turn(started_s)
                request[AWAITS_BODY] = True
                chunks = await _read_chunks(request, end_offset - offset, FILE_WRITE_BYTES_MAX)
                size = sum(map(len, chunks))
                # A peer's copy never resumes from this file, and each write costs a thread's turn.
                size_max = 0 if is_from_box else min(end_offset - offset, FILE_WRITE_BYTES_MAX)
                while size < size_max and len(chunks) < PEER_CHUNK_COUNT_MAX:
                    chunks += await _read_chunks(
                        request, end_offset - offset - size, size_max - size
                    )
                    size = sum(map(len, chunks))
                request[AWAITS_BODY] = False
                now_s, received_bytes = time.monotonic(), offset + size - start_offset
                remaining_bytes = end_offset - start_offset - received_bytes
                if remaining_bytes * (now_s - started_s) <= received_bytes * WAIT_LIMIT_MAX_S:
                    self.received_at = now_s
                executor = self._box_executor if is_from_box else self._peer_executor
                with self.upload_turns.track_backlog(
                    BACKLOG_BYTES_MAX // UNWRITTEN_CHUNK_COUNT_MAX
                ):
                    async with asyncio.timeout(STALL_TIMEOUT_S):
                        await loop.run_in_executor(executor, _write_chunks, path, offset, chunks)
                offset += size
                del chunks  # thousands of uploads may be waiting for their next one
        finally:
            _set_socket_option(request, socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)

    async def post_file(
        self, url: str, headers: Mapping[str, str], prefix: bytes, path: Path
    ) -> tuple[int, bytes]:
        loop = asyncio.get_running_loop()
        content = await loop.run_in_executor(self._peer_executor, _read_file, path)
        return await self.post_content(url, headers, prefix, content)

    async def post_content(
        self,
        url: str,
        headers: Mapping[str, str],
        prefix: bytes,
        content: Bytes,
        on_progress: Callable[[], None] = lambda: None,
        body: io.BytesIO | None = None,
    ) -> tuple[int, bytes]:
        """Send `prefix` and `content` to a peer. Return the status and body, or raise `OSError`.

        `body` receives the reply as it arrives.
        """

        async def generate_body() -> AsyncIterator[Bytes]:
            yield prefix
            for offset in range(0, len(content), WRITE_CHUNK_BYTES):
                yield memoryview(content)[offset : offset + WRITE_CHUNK_BYTES]
                on_progress()

        try:
            async with self._peer_session.post(
                url,
                data=generate_body() if content else prefix,
                headers={**headers, hdrs.CONTENT_LENGTH: str(len(prefix) + len(content))},
                allow_redirects=False,
            ) as response:
                body = body or io.BytesIO()
                async for chunk in response.content.iter_any():
                    body.write(chunk)
                    on_progress()
                return response.status, body.getvalue()
        except aiohttp.ClientError as error:
            raise ConnectionError(str(error)) from None

    async def send_content(
        self, request: web.Request, digest: str, content: Bytes
    ) -> web.StreamResponse:
        """Send immutable `content`, or the part of it that a `Range` header selects."""
        view = memoryview(content)
        response = web.StreamResponse(headers={hdrs.ACCEPT_RANGES: "bytes"})
        response.etag = digest
        if any(tag.value in ("*", digest) for tag in request.if_none_match or ()):
            response.set_status(304)
            return response
        if hdrs.RANGE in request.headers:
            try:
                start, stop, _ = request.http_range.indices(len(view))
            except ValueError:
                start = stop = 0
            if start >= stop:
                message = f"Range selects none of the {len(view)} bytes"
                raise RequestError(416, "invalid_range", message)
            response.set_status(206)
            response.headers[hdrs.CONTENT_RANGE] = f"bytes {start}-{stop - 1}/{len(view)}"
            view = view[start:stop]
        response.content_length = len(view)
        started_s = time.monotonic()
        with abort_on_error(request):
            await response.prepare(
                request
            )  # the head shows a waiting box that the replica is alive
            for offset in range(0, len(view), WRITE_CHUNK_BYTES):
                await self._download_turns.wait_for_turn(started_s)
                async with asyncio.timeout(WRITE_TIMEOUT_S):
                    await response.write(view[offset : offset + WRITE_CHUNK_BYTES])
        return response


async def send_frame(request: web.Request, prefix: bytes, content: Bytes) -> web.StreamResponse:
    """Reply to a peer with `prefix` and `content`, and make no copy of a large `content`."""
    if len(content) <= COPIED_BYTES_MAX:
        return web.Response(body=prefix + content)
    response = web.StreamResponse()
    response.content_length = len(prefix) + len(content)
    with abort_on_error(request):
        await response.prepare(request)
        await response.write(prefix)
        for offset in range(0, len(content), WRITE_CHUNK_BYTES):
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await response.write(memoryview(content)[offset : offset + WRITE_CHUNK_BYTES])
            await asyncio.sleep(0)  # `write` does not yield while the peer keeps up
    return response


@contextlib.contextmanager
def abort_on_error(request: web.Request) -> Iterator[None]:
    """Once the status has been sent, closing the connection is the only way to report a failure."""
    try:
        yield
    except (OSError, aiohttp.ClientError):
        if request.transport is not None:
            request.transport.abort()


async def _read_chunks(request: web.Request, remaining_bytes: int, bytes_max: int) -> list[bytes]:
    """Wait for one chunk, and add what has arrived after it, up to about `bytes_max` in all."""
    chunks, reader = [await _read_chunk(request, remaining_bytes)], request.content
    while reader.exception() is None and (chunk := reader.read_nowait()):
        chunks.append(chunk)  # the parser had paused
    bytes_max = min(bytes_max, remaining_bytes) - sum(map(len, chunks))
    if bytes_max > 0 and reader.exception() is None:
        _set_socket_option(request, socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        chunks += await request[CONNECTION].read_arrived(reader, bytes_max)
    return chunks


async def _read_chunk(request: web.Request, remaining_bytes: int) -> bytes:
    low_water_bytes = max(1, min(COLLECTED_BYTES, remaining_bytes - UNDELIVERED_BYTES_MAX))
    waits = ((low_water_bytes, COLLECTION_TIMEOUT_S), (1, STALL_TIMEOUT_S))
    try:
        if chunk := request.content.read_nowait():
            return chunk
        for byte_count, timeout_s in waits:
            _set_socket_option(request, socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    return await request.content.readany()
    except OSError as error:  # such as a TLS error, which must not be taken for the disk's
        raise ConnectionResetError(f"the connection was lost: {error}") from None
    raise TimeoutError(f"the body stopped {remaining_bytes} bytes before its end")


def _write_chunks(path: Path, offset: int, chunks: list[bytes]) -> None:
    check_free_space(path.parent)
    flags = os.O_WRONLY | (0 if offset else os.O_CREAT | os.O_TRUNC)
    with open_descriptor(path, flags) as descriptor:
        if os.pwritev(descriptor, chunks, offset) < sum(map(len, chunks)):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))


def _read_file(path: Path) -> bytes:
    with open_descriptor(path) as descriptor:
        return os.read(descriptor, os.fstat(descriptor).st_size)


def limit_receive_buffer(request: web.Request) -> None:
    """Keep the bodies that wait on this connection at their sender.

    The kernel would grow the buffer during one upload until it holds all of the next. Thousands of
    those exceed `tcp_mem`, and the kernel then drops packets on every connection.
    """
    _set_socket_option(request, socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    # With a fixed buffer, the kernel no longer raises the window from its initial 64 kB.
    window_bytes = 2 * RECEIVE_BUFFER_BYTES
    _set_socket_option(request, socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, window_bytes)


def _set_socket_option(request: web.Request, level: int, option: int, value: int) -> None:
    if request.transport is not None and not request.transport.is_closing():
        request.get_extra_info("socket").setsockopt(level, option, value)
