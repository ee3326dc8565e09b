"""The replica's port, served by its own process or by supervised worker processes."""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from mirabel.common.cores import count_available_cores
from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.common.processes import exit_with_parent
from mirabel.coordinator.api.bodies import DEFERRED_BODY, DEFERRED_BODY_HEADER, DeferredBody
from mirabel.coordinator.config import CoordinatorConfig, WorkerCount
from mirabel.coordinator.replication.health import PAUSE_DURATION_MAX_S
from mirabel.coordinator.transport import worker
from mirabel.coordinator.transport.channel import Channel
from mirabel.coordinator.transport.listener import (
    LISTEN_BACKLOG,
    open_sockets,
    serve_sockets,
)
from mirabel.coordinator.transport.transfers import Transfers
from mirabel.security.tls import create_replica_context, create_server_context, is_loopback

logger = logging.getLogger(__name__)

# With this many, the replica's own process or its disk is the limit.
DEFAULT_WORKER_COUNT_MAX = 4
WORKER_COUNT_VARIABLE = "MIRABEL_WORKER_COUNT"
PING_INTERVAL_S = 1.0
PINGS_PER_INTERVAL = 10  # a round must not close before a worker's hang or backlog is noticed
BACKLOG_DURATION_MIN_S = 0.1
# Intervals are counted, rather than time, so that a pause of the whole replica kills no worker.
MISSED_INTERVAL_COUNT_MAX = 10
START_INTERVAL_COUNT_MAX = 60
RESTART_INTERVAL_MIN_S = 1.0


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


class Frontend:
    """`save_body` and `post_file` are those of `Transfers`, run in whichever process is needed."""

    def __init__(self, config: CoordinatorConfig, on_worker_failure: Callable[[], None]) -> None:
        self._config = config
        self._on_worker_failure = on_worker_failure
        self._worker_count = choose_worker_count(config)
        self.transfers = Transfers(
            create_replica_context(config.tls.ca_file) if config.tls else None
        )
        self._channels: dict[int, Channel] = {}  # of the running workers, by index
        self._post_counter = itertools.count()
        self._tls_descriptors: list[int] = []
        # By worker: since when it has had uploads in its queue, and has owed the reply to a ping.
        self._busy_times_s = [math.inf] * self._worker_count
        self._ping_times_s = [math.inf] * self._worker_count
        self._worker_received_at = -math.inf

    @property
    def receive_idle_s(self) -> float:
        """The time since any process last received a part of an update."""
        return time.monotonic() - max(self._worker_received_at, self.transfers.received_at)

    @property
    def has_silent_worker(self) -> bool:
        return time.monotonic() - min(self._ping_times_s, default=math.inf) > PAUSE_DURATION_MAX_S

    @property
    def has_backlog(self) -> bool:
        """Whether uploads wait for their turn, or may wait in a worker that does not answer."""
        times_s = self._busy_times_s + self._ping_times_s
        worker_duration_s = time.monotonic() - min(times_s, default=math.inf)
        own_duration_s = self.transfers.upload_turns.get_busy_duration_s()
        return max(worker_duration_s, own_duration_s) > BACKLOG_DURATION_MIN_S

    @contextlib.asynccontextmanager
    async def serve(self, application: web.Application) -> AsyncIterator[None]:
        config, tls = self._config, self._config.tls
        context = create_server_context(tls.certificate_file, tls.key_file) if tls else None
        # Without SO_REUSEPORT this fails if another replica has the port.
        with open_sockets(config.host, config.port) as sockets:
            if not self._worker_count:
                async with serve_sockets(application, sockets, context):
                    yield
                return
        application.middlewares.append(_parse_deferred_body)
        async with contextlib.AsyncExitStack() as stack:
            # A worker may restart while a rotation replaces the files, so it reads copies.
            for path in (tls.ca_file, tls.certificate_file, tls.key_file) if tls else ():
                with tempfile.TemporaryFile() as copy:
                    copy.write(path.read_bytes())
                    self._tls_descriptors.append(descriptor := os.dup(copy.fileno()))
                stack.callback(os.close, descriptor)
            own_socket = stack.enter_context(socket.socket(socket.AF_UNIX))
            own_socket.bind("")  # the kernel chooses an abstract address
            address = own_socket.getsockname().decode()
            own_socket.listen(LISTEN_BACKLOG)
            await stack.enter_async_context(
                serve_sockets(application, [own_socket], None, is_public=False)
            )
            # These outlive a worker, so its new connections wait for its successor.
            socket_groups = [
                stack.enter_context(open_sockets(config.host, config.port, reuse_port=True))
                for _ in range(self._worker_count)
            ]
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            for index, sockets in enumerate(socket_groups):
                task = tasks.create_task(self._supervise_worker(index, sockets, address))
                stack.callback(task.cancel)
            yield

    async def save_body(
        self, request: web.Request, path: Path, offset: int, *, is_from_box: bool
    ) -> None:
        if (body := request.get(DEFERRED_BODY)) is None:
            await self.transfers.save_body(request, path, offset, is_from_box)
        elif channel := self._channels.get(body.worker_index):
            await channel.call("save_body", body.token, path, offset, is_from_box)
        else:
            raise ConnectionResetError("the worker has exited")

    async def end_backlog(self, request: web.Request) -> None:
        """Let other uploads proceed while this one waits for its round's commit."""
        if (body := request.get(DEFERRED_BODY)) and body.worker_index in self._channels:
            await self._channels[body.worker_index].call("end_backlog", body.token)

    async def post_file(
        self, url: str, headers: Mapping[str, str], prefix: bytes, path: Path | None, content: Bytes
    ) -> tuple[int, bytes]:
        """`content` is that of the file at `path`."""
        if path is None or not (channels := list(self._channels.values())):
            return await self.transfers.post_content(url, headers, prefix, content)
        channel = channels[next(self._post_counter) % len(channels)]
        status, body = await channel.call("post_file", url, headers, prefix, path)
        return status, body

    async def release_worker_memory(self) -> None:
        for channel in list(self._channels.values()):
            with contextlib.suppress(ConnectionError):
                await channel.call("release_memory")

    async def _supervise_worker(
        self, index: int, sockets: Sequence[socket.socket], address: str
    ) -> None:
        loop = asyncio.get_running_loop()
        while True:
            restart_time_s = loop.time() + RESTART_INTERVAL_MIN_S
            status: int | None = None
            try:
                own_end, worker_end = socket.socketpair()
                with own_end:
                    with worker_end:
                        process = await self._start_worker(index, sockets, address, worker_end)
                    try:
                        reason = await self._watch_worker(index, own_end)
                    finally:
                        with contextlib.suppress(ProcessLookupError):
                            process.kill()
                        status = await process.wait()
            except OSError as error:  # such as a lack of descriptors or memory, which may pass
                reason = f"cannot start: {error}"
            self._on_worker_failure()
            logger.error(
                "worker_failed", extra={"index": index, "reason": reason, "status": status}
            )
            await asyncio.sleep(restart_time_s - loop.time())

    async def _start_worker(
        self, index: int, sockets: Sequence[socket.socket], address: str, channel: socket.socket
    ) -> asyncio.subprocess.Process:
        settings = worker.WorkerSettings(
            index=index,
            worker_count=self._worker_count,
            replica_id=self._config.id,
            log_level=self._config.log_level,
            replica_address=address,
            channel_descriptor=channel.fileno(),
            listening_descriptors=[item.fileno() for item in sockets],
            tls_descriptors=self._tls_descriptors,
            peer_urls=[peer.url for peer in self._config.peers],
        )
        return await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", worker.__name__, msgspec.json.encode(settings)),
            stdin=subprocess.DEVNULL,
            pass_fds=(channel.fileno(), *settings.listening_descriptors, *self._tls_descriptors),
            preexec_fn=functools.partial(exit_with_parent, os.getpid()),
        )

    async def _watch_worker(self, index: int, channel_socket: socket.socket) -> str:
        """Return once the worker has exited or hangs, and say which."""
        channel = Channel(*await asyncio.open_unix_connection(sock=channel_socket))
        self._channels[index] = channel
        receiving = asyncio.create_task(channel.receive_results())
        pinging = asyncio.create_task(self._wait_for_hang(index, channel))
        try:
            await asyncio.wait([receiving, pinging], return_when=asyncio.FIRST_COMPLETED)
            return "exited" if receiving.done() else "hung"
        finally:
            del self._channels[index]
            pinging.cancel()
            receiving.cancel()
            await asyncio.gather(receiving, pinging, return_exceptions=True)

    async def _wait_for_hang(self, index: int, channel: Channel) -> None:
        interval_count = START_INTERVAL_COUNT_MAX

        async def send_pings() -> None:
            nonlocal interval_count
            await channel.call("answer_ping")  # the first reply ends the worker's start
            while True:
                interval_count = MISSED_INTERVAL_COUNT_MAX
                await asyncio.sleep(PING_INTERVAL_S / PINGS_PER_INTERVAL)
                sent_s = self._ping_times_s[index] = time.monotonic()
                busy_s, received_at = await channel.call("answer_ping")
                self._worker_received_at = max(self._worker_received_at, received_at)
                self._ping_times_s[index] = math.inf
                self._busy_times_s[index] = time.monotonic() - busy_s if busy_s else math.inf
                if time.monotonic() - sent_s > PAUSE_DURATION_MAX_S:
                    self._on_worker_failure()

        async with asyncio.TaskGroup() as tasks:
            pinging = tasks.create_task(send_pings())
            while interval_count > 0:
                interval_count -= 1
                await asyncio.sleep(PING_INTERVAL_S)
            pinging.cancel()


@web.middleware
async def _parse_deferred_body(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A worker removes this header from its clients' requests."""
    if text := request.headers.get(DEFERRED_BODY_HEADER):
        request[DEFERRED_BODY] = msgspec.convert(text.split(), DeferredBody, strict=False)
    return await handler(request)
