"""A worker process: a reverse proxy between a share of the replica's connections and the replica.

It checks no credential, and may be killed at any time. The replica answers every request, but the
large bodies stay here:

- The body of an upload is deferred. The replica gets a token in its place, and calls `save_body`
  once it has accepted the request.
- A download is a conditional request. Its `ETag` selects the content from this process's cache.
"""

import asyncio
import contextlib
import gc
import secrets
import signal
import socket
import sys
import time
import weakref
from collections.abc import AsyncIterator, Mapping
from http import HTTPStatus
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import hdrs, web
from multidict import CIMultiDict
from yarl import URL

from mirabel.common.allocator import keep_freed_memory, release_free_memory
from mirabel.common.logs import configure_logging
from mirabel.common.structs import Message
from mirabel.coordinator.api.bodies import DEFERRED_BODY_HEADER, iterate_body
from mirabel.coordinator.api.replies import RequestError, convert_errors
from mirabel.coordinator.memory import reduce_garbage_collection
from mirabel.coordinator.transport.channel import Channel
from mirabel.coordinator.transport.connections import cancel_on_disconnect
from mirabel.coordinator.transport.interim_replies import send_interim_replies
from mirabel.coordinator.transport.listener import create_event_loop, serve_sockets
from mirabel.coordinator.transport.transfers import (
    CLIENT_KEEPALIVE_S,
    Transfers,
    abort_on_error,
    create_session,
)
from mirabel.security.tls import create_replica_context, create_server_context
from mirabel.wire.boxes import INTERIM_REPLIES_HEADER
from mirabel.wire.operator import COMMAND_PATH_PREFIXES
from mirabel.wire.resolver import start_lookups

# After a commit every box asks at once. Heartbeats and reports queue behind at most this many.
DOWNLOAD_CHECKS_IN_FLIGHT_MAX = 8
# Content stays cached this long after it was fetched, and then while any download of it lasts.
CACHE_DURATION_S = 30.0
REPLICA_SILENCE_MAX_S = 1.0  # without a ping for this long, waiting boxes are left to probe
_CONNECTION_HEADERS = (hdrs.CONNECTION, hdrs.TRANSFER_ENCODING, hdrs.EXPECT, hdrs.UPGRADE)


class WorkerSettings(Message, frozen=True, kw_only=True):
    index: int
    worker_count: int
    replica_id: str
    log_level: str
    replica_address: str  # of a Unix socket
    channel_descriptor: int
    listening_descriptors: list[int]
    tls_descriptors: list[int]  # none, or the authority, the certificate and its key
    peer_urls: list[str]


class Worker:
    def __init__(self, index: int, session: aiohttp.ClientSession, transfers: Transfers) -> None:
        self._index = index
        self._session = session
        self._transfers = transfers
        self._ping_time_s = time.monotonic()
        # By token. The stack has an upload's entry in the backlog.
        self._deferred: dict[str, tuple[web.Request, contextlib.ExitStack]] = {}
        self._download_checks = asyncio.Semaphore(DOWNLOAD_CHECKS_IN_FLIGHT_MAX)
        self._contents = weakref.WeakValueDictionary[str, asyncio.Task[bytes | None]]()
        self.post_file = transfers.post_file

    def create_application(self) -> web.Application:
        application = web.Application(middlewares=[convert_errors])
        application.add_routes(
            [
                web.put("/v1/rounds/{round}/updates/{box_id}", self._relay_upload),
                web.post("/v1/replica/uploads", self._relay_copy),
                web.get("/v1/models/{digest}", self._relay_download, allow_head=False),
                web.get("/v1/deltas/{digest}", self._relay_download, allow_head=False),
                web.route("*", "/{path:.*}", self._relay_request),
            ]
        )
        return application

    async def answer_ping(self) -> tuple[float, float]:
        """Return for how long uploads have been queueing here, and `Transfers.received_at`."""
        self._ping_time_s = time.monotonic()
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

    async def _relay_upload(self, request: web.Request) -> web.StreamResponse:
        def is_replica_alive() -> bool:
            return time.monotonic() - self._ping_time_s < REPLICA_SILENCE_MAX_S

        with send_interim_replies(request, is_replica_alive), contextlib.ExitStack() as backlog:
            await self._transfers.upload_turns.wait_for_turn(time.monotonic())
            backlog.enter_context(self._transfers.track_upload(request))
            return await self._relay_head(request, backlog)

    async def _relay_copy(self, request: web.Request) -> web.StreamResponse:
        cancel_on_disconnect()
        return await self._relay_head(request, contextlib.ExitStack())

    async def _relay_head(
        self, request: web.Request, backlog: contextlib.ExitStack
    ) -> web.StreamResponse:
        if not request.content_length:
            return await self._relay_request(request)
        token, headers = secrets.token_hex(12), _copy_headers(request.headers, hdrs.CONTENT_LENGTH)
        headers[DEFERRED_BODY_HEADER] = f"{request.content_length} {self._index} {token}"
        self._deferred[token] = (request, backlog)
        try:
            async with self._call_replica(request, headers) as reply:
                return await _relay_reply(request, reply)
        finally:
            del self._deferred[token]

    async def _relay_request(self, request: web.Request) -> web.StreamResponse:
        if request.path.startswith(COMMAND_PATH_PREFIXES):
            cancel_on_disconnect()  # which closes the connection to the replica
        content = request.content
        is_whole = content.is_eof() and hdrs.TRANSFER_ENCODING not in request.headers
        body = content.read_nowait() or None if is_whole else iterate_body(request)
        async with self._call_replica(request, _copy_headers(request.headers), body) as reply:
            return await _relay_reply(request, reply)

    async def _relay_download(self, request: web.Request) -> web.StreamResponse:
        headers: dict[str, str] = {hdrs.AUTHORIZATION: request.headers.get(hdrs.AUTHORIZATION, "")}
        async with (
            self._download_checks,
            self._call_replica(request, headers | {hdrs.IF_NONE_MATCH: "*"}) as reply,
        ):
            if reply.status != HTTPStatus.NOT_MODIFIED:
                return await _read_reply(reply)
        etag = reply.headers[hdrs.ETAG]

        async def fetch_content() -> bytes | None:
            with contextlib.suppress(ConnectionError):
                async with self._call_replica(request, headers) as reply:
                    if reply.headers.get(hdrs.ETAG) == etag:
                        return await reply.read()
            del self._contents[etag]
            return None

        if (fetch := self._contents.get(etag)) is None:
            fetch = self._contents[etag] = asyncio.create_task(fetch_content())
            asyncio.get_running_loop().call_later(CACHE_DURATION_S, fetch.done)  # a reference
        if (content := await asyncio.shield(fetch)) is None:
            raise ConnectionError(f"the replica did not send {request.path}")
        return await self._transfers.send_content(request, etag.strip('"'), content)

    @contextlib.asynccontextmanager
    async def _call_replica(
        self, request: web.Request, headers: Mapping[str, str], body: object = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        if request.transport is None:
            raise ConnectionResetError("the connection was lost")
        try:
            url = URL(f"http://replica{request.rel_url.raw_path_qs}", encoded=True)
            async with self._session.request(
                request.method, url, headers=headers, data=body, allow_redirects=False
            ) as reply:
                yield reply
        except ValueError as error:  # the client refuses some headers that the server accepts
            raise RequestError(400, "bad_request", ascii(error)) from None
        except aiohttp.ClientError as error:
            raise ConnectionError(f"the replica did not answer: {error}") from None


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


async def _read_reply(reply: aiohttp.ClientResponse) -> web.Response:
    body = await reply.read() or None
    return web.Response(status=reply.status, headers=_copy_headers(reply.headers), body=body)


async def _relay_reply(request: web.Request, reply: aiohttp.ClientResponse) -> web.StreamResponse:
    if reply.content.is_eof():  # the head and the body then share a packet
        return await _read_reply(reply)
    response = web.StreamResponse(status=reply.status, headers=_copy_headers(reply.headers))
    with abort_on_error(request):
        await response.prepare(request)
        async for chunk in reply.content.iter_any():
            await response.write(chunk)
    return response


async def _serve_until_replica_exits(settings: WorkerSettings) -> None:
    server_context = peer_context = None
    if paths := [Path(f"/proc/self/fd/{descriptor}") for descriptor in settings.tls_descriptors]:
        ca_file, certificate_file, key_file = paths
        server_context = create_server_context(certificate_file, key_file)
        peer_context = create_replica_context(ca_file)
    sockets = [socket.socket(fileno=descriptor) for descriptor in settings.listening_descriptors]
    channel_socket = socket.socket(fileno=settings.channel_descriptor)
    channel = Channel(*await asyncio.open_unix_connection(sock=channel_socket))
    connector = aiohttp.UnixConnector(
        settings.replica_address, limit=0, keepalive_timeout=CLIENT_KEEPALIVE_S
    )
    transfers = Transfers(peer_context)
    start_lookups(settings.peer_urls)  # the nameserver may be down at the first copy
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(transfers.close)
        session = await stack.enter_async_context(create_session(connector))
        worker = Worker(settings.index, session, transfers)
        async with serve_sockets(
            worker.create_application(), sockets, server_context, settings.worker_count
        ):
            await channel.serve_calls(worker)


def run_worker(settings: WorkerSettings) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # a terminal sends it to the replica too
    configure_logging(settings.replica_id, settings.log_level)
    keep_freed_memory()
    reduce_garbage_collection()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_serve_until_replica_exits(settings))


if __name__ == "__main__":
    run_worker(msgspec.json.decode(sys.argv[1], type=WorkerSettings))
