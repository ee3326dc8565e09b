"""Starts the gateway processes that share one port, and replaces those that exit or hang."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable, Sequence

import msgspec

from mirabel.common.memory_files import copy_to_memory_file
from mirabel.common.processes import exit_with_parent
from mirabel.common.structs import Message
from mirabel.coordinator.config import TlsSettings
from mirabel.coordinator.replication.health import PAUSE_DURATION_MAX_S
from mirabel.coordinator.transport.channel import Channel
from mirabel.coordinator.transport.listener import open_sockets
from mirabel.security.tls import create_client_context, create_server_context

logger = logging.getLogger(__name__)

GATEWAY_MODULE = "mirabel.gateway"
PING_INTERVAL_S = 1.0
PINGS_PER_INTERVAL = 10  # a round must not close before a process's hang or backlog is noticed
# Intervals are counted, rather than time, so that a pause of the whole machine kills no process.
MISSED_INTERVAL_COUNT_MAX = 10
START_INTERVAL_COUNT_MAX = 60
RESTART_INTERVAL_MIN_S = 1.0


class SharedSettings(Message, frozen=True, kw_only=True):
    node_id: str
    log_level: str
    credential: str
    replica_urls: tuple[str, ...]  # on other machines
    replica_address: str | None = None  # the Unix socket of the replica on this machine
    has_public_metrics: bool = False  # only without `replica_address`


class ProcessSettings(Message, frozen=True, kw_only=True):
    shared: SharedSettings
    index: int
    process_count: int
    channel_descriptor: int
    listening_descriptors: list[int]
    tls_descriptors: list[int]  # none, or the authority, the certificate and its key


class GatewayPool:
    def __init__(self, process_count: int, on_failure: Callable[[], None] = lambda: None) -> None:
        self.process_count = process_count
        self._on_failure = on_failure
        self.failure_count = 0  # of the processes that exited or hung
        self.channels: dict[int, Channel] = {}  # of the running processes, by index
        self._tls_descriptors: list[int] = []
        # By process: since when it has had uploads in its queue, and has owed the reply to a ping.
        self._busy_times_s = [math.inf] * process_count
        self._ping_times_s = [math.inf] * process_count
        self.received_at = -math.inf  # as in `Transfers`

    @property
    def has_silent_process(self) -> bool:
        return self.get_lag_s() > PAUSE_DURATION_MAX_S

    def get_lag_s(self) -> float:
        """Return the age of the oldest ping that a process has yet to answer."""
        return max(time.monotonic() - min(self._ping_times_s, default=math.inf), 0.0)

    def get_busy_duration_s(self) -> float:
        """Return for how long uploads have been waiting in one process."""
        return time.monotonic() - min(self._busy_times_s, default=math.inf)

    @contextlib.asynccontextmanager
    async def serve(
        self, host: str, port: int, tls: TlsSettings | None, settings: SharedSettings
    ) -> AsyncIterator[None]:
        if tls is not None:  # these raise if a file is unusable
            create_server_context(tls.certificate_file, tls.key_file)
            create_client_context(tls.ca_file)
        with open_sockets(host, port):
            pass  # without SO_REUSEPORT, that fails if another node has the port
        async with contextlib.AsyncExitStack() as stack:
            # A process may restart while a rotation replaces the files, so it reads copies.
            for path in (tls.ca_file, tls.certificate_file, tls.key_file) if tls else ():
                descriptor = copy_to_memory_file("gateway-tls", path.read_bytes())
                self._tls_descriptors.append(descriptor)
                stack.callback(os.close, descriptor)
            # These outlive a process, so its new connections wait for its successor.
            socket_groups = [
                stack.enter_context(open_sockets(host, port, reuse_port=True))
                for _ in range(self.process_count)
            ]
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            for index, sockets in enumerate(socket_groups):
                task = tasks.create_task(self._supervise_process(index, sockets, settings))
                stack.callback(task.cancel)
            yield

    async def release_memory(self) -> None:
        for channel in list(self.channels.values()):
            with contextlib.suppress(ConnectionError):
                await channel.call("release_memory")

    async def _supervise_process(
        self, index: int, sockets: Sequence[socket.socket], settings: SharedSettings
    ) -> None:
        loop = asyncio.get_running_loop()
        while True:
            restart_time_s = loop.time() + RESTART_INTERVAL_MIN_S
            status: int | None = None
            try:
                own_end, child_end = socket.socketpair()
                with own_end:
                    with child_end:
                        process = await self._start_process(index, sockets, settings, child_end)
                    try:
                        reason = await self._watch_process(index, own_end)
                    finally:
                        with contextlib.suppress(ProcessLookupError):
                            process.kill()
                        status = await process.wait()
            except OSError as error:  # such as a lack of descriptors or memory, which may pass
                reason = f"cannot start: {error}"
            self._on_failure()
            self.failure_count += 1
            logger.error(
                "gateway_failed", extra={"index": index, "reason": reason, "status": status}
            )
            await asyncio.sleep(restart_time_s - loop.time())

    async def _start_process(
        self,
        index: int,
        sockets: Sequence[socket.socket],
        shared: SharedSettings,
        channel: socket.socket,
    ) -> asyncio.subprocess.Process:
        settings = ProcessSettings(
            shared=shared,
            index=index,
            process_count=self.process_count,
            channel_descriptor=channel.fileno(),
            listening_descriptors=[item.fileno() for item in sockets],
            tls_descriptors=self._tls_descriptors,
        )
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", GATEWAY_MODULE),
            stdin=subprocess.PIPE,  # other users can read a command line
            pass_fds=(channel.fileno(), *settings.listening_descriptors, *self._tls_descriptors),
            preexec_fn=functools.partial(exit_with_parent, os.getpid()),
        )
        if process.stdin is not None:
            process.stdin.write(msgspec.json.encode(settings))
            process.stdin.close()
        return process

    async def _watch_process(self, index: int, channel_socket: socket.socket) -> str:
        """Return once the process has exited or hangs, and say which."""
        channel = Channel(*await asyncio.open_unix_connection(sock=channel_socket))
        self.channels[index] = channel
        receiving = asyncio.create_task(channel.receive_results())
        pinging = asyncio.create_task(self._wait_for_hang(index, channel))
        try:
            await asyncio.wait([receiving, pinging], return_when=asyncio.FIRST_COMPLETED)
            return "exited" if receiving.done() else "hung"
        finally:
            del self.channels[index]
            pinging.cancel()
            receiving.cancel()
            await asyncio.gather(receiving, pinging, return_exceptions=True)

    async def _wait_for_hang(self, index: int, channel: Channel) -> None:
        interval_count = START_INTERVAL_COUNT_MAX

        async def send_pings() -> None:
            nonlocal interval_count
            await channel.call("answer_ping")  # the first reply ends the process's start
            while True:
                interval_count = MISSED_INTERVAL_COUNT_MAX
                await asyncio.sleep(PING_INTERVAL_S / PINGS_PER_INTERVAL)
                sent_s = self._ping_times_s[index] = time.monotonic()
                busy_s, received_at = await channel.call("answer_ping")
                self.received_at = max(self.received_at, received_at)
                self._ping_times_s[index] = math.inf
                self._busy_times_s[index] = time.monotonic() - busy_s if busy_s else math.inf
                if time.monotonic() - sent_s > PAUSE_DURATION_MAX_S:
                    self._on_failure()

        async with asyncio.TaskGroup() as tasks:
            pinging = tasks.create_task(send_pings())
            while interval_count > 0:
                interval_count -= 1
                await asyncio.sleep(PING_INTERVAL_S)
            pinging.cancel()
