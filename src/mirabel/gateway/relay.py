"""Passes a request on to the replica, with its sender's own credential.

An upload streams to a replica on another machine. One on this machine gets a token in place of the
body, and calls `save_body` once it has accepted the request, so the bytes go straight to its spool.
"""

import asyncio
import contextlib
import gc
import secrets
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from types import AsyncGeneratorType

import aiohttp
from aiohttp import hdrs, web
from multidict import CIMultiDict

from mirabel.common.allocator import release_free_memory
from mirabel.coordinator.api.bodies import DEFERRED_BODY_HEADER, iterate_body
from mirabel.coordinator.transport.connections import cancel_on_disconnect
from mirabel.coordinator.transport.interim_replies import AWAITS_BODY
from mirabel.coordinator.transport.transfers import (
    Transfers,
    abort_on_error,
    limit_receive_buffer,
)
from mirabel.gateway.upstream import ReplicaLink
from mirabel.wire.boxes import INTERIM_REPLIES_HEADER
from mirabel.wire.operator import COMMAND_PATH_PREFIXES

_CONNECTION_HEADERS = (hdrs.CONNECTION, hdrs.TRANSFER_ENCODING, hdrs.EXPECT, hdrs.UPGRADE)


class Relay:
    """`GatewayPool` calls the methods from `answer_ping` to `post_file`."""

    def __init__(self, link: ReplicaLink, transfers: Transfers, local_index: int | None) -> None:
        """`local_index` is this process's index among its replica's, if that is on this machine."""
        self._link = link
        self._transfers = transfers
        self._local_index = local_index
        # By token. The stack has an upload's entry in the backlog.
        self._deferred: dict[str, tuple[web.Request, contextlib.ExitStack]] = {}
        self.post_file = transfers.post_file

    async def answer_ping(self) -> tuple[float, float]:
        """Return for how long uploads have been queueing here, and `Transfers.received_at`."""
        return self._transfers.upload_turns.get_busy_duration_s(), self._transfers.received_at

    async def end_backlog(self, token: str) -> None:
        if token in self._deferred:
            self._deferred[token][1].close()

    async def release_memory(self) -> None:
        gc.collect()
        release_free_memory()

    async def save_body(self, token: str, path: Path, offset: int, is_from_box: bool) -> None:
        if token not in self._deferred:
            raise ConnectionResetError("the request has ended")
        request, backlog = self._deferred[token]
        backlog.close()  # a slow link must not hold up the other uploads
        await self._transfers.save_body(request, path, offset, is_from_box)
        if is_from_box and token in self._deferred:
            backlog.enter_context(self._transfers.track_upload(request))

    async def relay_upload(self, request: web.Request) -> web.StreamResponse:
        if self._local_index is None:
            limit_receive_buffer(request)
            return await self.relay_request(request)
        with contextlib.ExitStack() as backlog:
            await self._transfers.upload_turns.wait_for_turn(asyncio.get_running_loop().time())
            backlog.enter_context(self._transfers.track_upload(request))
            return await self._relay_head(request, backlog)

    async def relay_copy(self, request: web.Request) -> web.StreamResponse:
        cancel_on_disconnect()
        return await self._relay_head(request, contextlib.ExitStack())

    async def relay_request(self, request: web.Request) -> web.StreamResponse:
        if request.path.startswith(COMMAND_PATH_PREFIXES):
            cancel_on_disconnect()  # which closes the connection to the replica
        content = request.content
        is_whole = content.is_eof() and hdrs.TRANSFER_ENCODING not in request.headers
        chunks = None if is_whole else _generate_body(request)
        body = chunks or content.read_nowait() or None
        try:
            async with self.call_replica(request, _copy_headers(request.headers), body) as reply:
                return await relay_reply(request, reply)
        finally:
            # After an error the client cancels its writer, but does not wait for it. The server
            # reads the rest of the body next, and a second reader is an error.
            if isinstance(chunks, AsyncGeneratorType) and chunks.ag_running:
                await asyncio.sleep(0)

    def call_replica(
        self, request: web.Request, headers: Mapping[str, str], body: object = None
    ) -> contextlib.AbstractAsyncContextManager[aiohttp.ClientResponse]:
        if request.transport is None:
            raise ConnectionResetError("the connection was lost")
        return self._link.send_request(request.method, request.rel_url.raw_path_qs, headers, body)

    async def _relay_head(
        self, request: web.Request, backlog: contextlib.ExitStack
    ) -> web.StreamResponse:
        if not request.content_length:
            return await self.relay_request(request)
        token, headers = secrets.token_hex(12), _copy_headers(request.headers, hdrs.CONTENT_LENGTH)
        headers[DEFERRED_BODY_HEADER] = f"{request.content_length} {self._local_index} {token}"
        self._deferred[token] = (request, backlog)
        try:
            async with self.call_replica(request, headers) as reply:
                return await relay_reply(request, reply)
        finally:
            del self._deferred[token]


async def relay_reply(request: web.Request, reply: aiohttp.ClientResponse) -> web.StreamResponse:
    headers = _copy_headers(reply.headers)
    if reply.content.is_eof():  # the head and the body then share a packet
        return web.Response(status=reply.status, headers=headers, body=await reply.read() or None)
    response = web.StreamResponse(status=reply.status, headers=headers)
    with abort_on_error(request):
        await response.prepare(request)
        async for chunk in reply.content.iter_any():
            await response.write(chunk)
    return response


async def _generate_body(request: web.Request) -> AsyncIterator[bytes]:
    request[AWAITS_BODY] = True
    async for chunk in iterate_body(request):
        request[AWAITS_BODY] = False
        yield chunk
        request[AWAITS_BODY] = not request.content.at_eof()
    request[AWAITS_BODY] = False


def _copy_headers(headers: Mapping[str, str], *omitted_names: str) -> CIMultiDict[str]:
    copy = CIMultiDict(headers)
    for name in (
        *_CONNECTION_HEADERS,
        DEFERRED_BODY_HEADER,
        INTERIM_REPLIES_HEADER,
        *omitted_names,
    ):
        copy.popall(name, None)
    return copy
