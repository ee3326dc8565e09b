"""The replica's port, served by its own process or by its gateways' processes."""

import contextlib
import os
import socket
import time
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from mirabel.common.cores import count_available_cores
from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.coordinator.api.bodies import DEFERRED_BODY, DEFERRED_BODY_HEADER, DeferredBody
from mirabel.coordinator.config import CoordinatorConfig, WorkerCount
from mirabel.coordinator.rounds.closing_rule import BACKLOG_DURATION_MIN_S
from mirabel.coordinator.transport.gateway_pool import GatewayPool, SharedSettings
from mirabel.coordinator.transport.listener import LISTEN_BACKLOG, open_sockets, serve_sockets
from mirabel.coordinator.transport.transfers import Transfers
from mirabel.security.credentials import Identity, issue_credential
from mirabel.security.tls import create_replica_context, create_server_context, is_loopback

# On eight cores, this leaves the rest to the replica's own process, its gate and etcd.
DEFAULT_WORKER_COUNT_MAX = 4
WORKER_COUNT_VARIABLE = "MIRABEL_WORKER_COUNT"


def get_default_worker_count(core_count: int) -> int:
    return min(core_count, DEFAULT_WORKER_COUNT_MAX) if core_count > 1 else 0


def choose_worker_count(config: CoordinatorConfig) -> int:
    """A replica on loopback shares its machine with its boxes, so it gets none by default."""
    if config.worker_count is not None:
        return config.worker_count
    if text := os.environ.get(WORKER_COUNT_VARIABLE):
        try:
            return int(msgspec.convert(text, WorkerCount, strict=False))
        except ValueError as error:
            raise InputError(f"{WORKER_COUNT_VARIABLE} = {text!r}: {error}") from None
    return 0 if is_loopback(config.host) else get_default_worker_count(count_available_cores())


class ReplicaPort:
    """`save_body` and `post_file` are those of `Transfers`, run in whichever process is needed."""

    def __init__(self, config: CoordinatorConfig, on_gateway_failure: Callable[[], None]) -> None:
        self._config = config
        self.pool = GatewayPool(choose_worker_count(config), on_gateway_failure)
        self.transfers = Transfers(
            create_replica_context(config.tls.ca_file) if config.tls else None
        )
        self._post_count = 0

    @property
    def receive_idle_s(self) -> float:
        """The time since any process last received a part of an update."""
        return time.monotonic() - max(self.pool.received_at, self.transfers.received_at)

    @property
    def has_backlog(self) -> bool:
        """Whether uploads wait for their turn."""
        own_duration_s = self.transfers.upload_turns.get_busy_duration_s()
        return max(self.pool.get_busy_duration_s(), own_duration_s) > BACKLOG_DURATION_MIN_S

    @contextlib.asynccontextmanager
    async def serve(self, application: web.Application, secret: bytes) -> AsyncIterator[None]:
        config, tls = self._config, self._config.tls
        async with contextlib.AsyncExitStack() as stack:
            if not self.pool.process_count:
                context = create_server_context(tls.certificate_file, tls.key_file) if tls else None
                sockets = stack.enter_context(open_sockets(config.host, config.port))
                await stack.enter_async_context(serve_sockets(application, sockets, context))
            else:
                application.middlewares.append(_parse_deferred_body)
                own_socket = stack.enter_context(socket.socket(socket.AF_UNIX))
                own_socket.bind("")  # the kernel chooses an abstract address
                own_socket.listen(LISTEN_BACKLOG)
                await stack.enter_async_context(
                    serve_sockets(application, [own_socket], None, is_public=False)
                )
                settings = SharedSettings(
                    node_id=config.id,
                    log_level=config.log_level,
                    credential=issue_credential(secret, Identity("replica", config.id)),
                    replica_urls=tuple(peer.url for peer in config.peers),
                    replica_address=own_socket.getsockname().decode(),
                )
                await stack.enter_async_context(
                    self.pool.serve(config.host, config.port, tls, settings)
                )
            yield

    async def save_body(
        self, request: web.Request, path: Path, offset: int, *, is_from_box: bool
    ) -> None:
        if (body := request.get(DEFERRED_BODY)) is None:
            await self.transfers.save_body(request, path, offset, is_from_box)
        elif channel := self.pool.channels.get(body.process_index):
            await channel.call("save_body", body.token, path, offset, is_from_box)
        else:
            raise ConnectionResetError("the gateway has exited")

    async def end_backlog(self, request: web.Request) -> None:
        """Let other uploads proceed while this one waits for its round's commit."""
        if (body := request.get(DEFERRED_BODY)) and body.process_index in self.pool.channels:
            await self.pool.channels[body.process_index].call("end_backlog", body.token)

    async def post_file(
        self, url: str, headers: Mapping[str, str], prefix: bytes, path: Path | None, content: Bytes
    ) -> tuple[int, bytes]:
        """`content` is that of the file at `path`."""
        if path is None or not (channels := list(self.pool.channels.values())):
            return await self.transfers.post_content(url, headers, prefix, content)
        self._post_count += 1
        channel = channels[self._post_count % len(channels)]
        status, body = await channel.call("post_file", url, headers, prefix, path)
        return status, body


@web.middleware
async def _parse_deferred_body(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A gateway removes this header from its clients' requests."""
    if text := request.headers.get(DEFERRED_BODY_HEADER):
        request[DEFERRED_BODY] = msgspec.convert(text.split(), DeferredBody, strict=False)
    return await handler(request)
