"""One process of a `GatewayPool`, which writes its settings to the standard input."""

import asyncio
import contextlib
import functools
import signal
import socket
import sys
from collections.abc import Callable
from pathlib import Path

import aiohttp
import msgspec

from mirabel.common.allocator import keep_freed_memory
from mirabel.common.logs import configure_logging
from mirabel.coordinator.memory import RELEASE_PERIOD_FRACTION, reduce_garbage_collection
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.transport.channel import Channel
from mirabel.coordinator.transport.gateway_pool import ProcessSettings
from mirabel.coordinator.transport.listener import create_event_loop, serve_sockets
from mirabel.coordinator.transport.transfers import CLIENT_KEEPALIVE_S, Transfers, create_connector
from mirabel.gateway.relay import Relay
from mirabel.gateway.routes import ProcessRoutes
from mirabel.gateway.service import Gateway
from mirabel.gateway.statistics import ProcessStatistics
from mirabel.gateway.upstream import ReplicaLink
from mirabel.security.tls import create_replica_context, create_server_context
from mirabel.wire.resolver import start_lookups

RELEASE_RETRY_INTERVAL_S = 60.0  # while the gateway knows of no round


async def _release_memory_each_round(gateway: Gateway, relay: Relay) -> None:
    """A failed request's traceback can form a cycle, and full collections are otherwise rare."""
    while True:
        delay_s = RELEASE_RETRY_INTERVAL_S
        with contextlib.suppress(UnavailableError):
            period_s = gateway.follower.get_state()[0].period_s
            remaining_s = max(gateway.follower.get_remaining_s(), 0.0)
            delay_s = remaining_s + RELEASE_PERIOD_FRACTION * period_s
        await asyncio.sleep(delay_s)
        await relay.release_memory()


async def _serve_until_parent_exits(settings: ProcessSettings) -> None:
    shared, server_context, replica_context = settings.shared, None, None
    if paths := [Path(f"/proc/self/fd/{descriptor}") for descriptor in settings.tls_descriptors]:
        ca_file, certificate_file, key_file = paths
        server_context = create_server_context(certificate_file, key_file)
        replica_context = create_replica_context(ca_file)
    sockets = [socket.socket(fileno=descriptor) for descriptor in settings.listening_descriptors]
    channel_socket = socket.socket(fileno=settings.channel_descriptor)
    channel = Channel(*await asyncio.open_unix_connection(sock=channel_socket))
    start_lookups(shared.replica_urls)  # the nameserver may be down at the first request
    urls, is_local = shared.replica_urls, shared.replica_address is not None
    connect: Callable[[], aiohttp.BaseConnector]
    connect = functools.partial(create_connector, replica_context)
    if shared.replica_address is not None:
        urls = ("http://replica",)
        connect = functools.partial(
            aiohttp.UnixConnector,
            shared.replica_address,
            limit=0,
            keepalive_timeout=CLIENT_KEEPALIVE_S,
        )
    async with contextlib.AsyncExitStack() as stack:
        transfers, link = Transfers(replica_context), ReplicaLink(urls, shared.credential, connect)
        stack.push_async_callback(transfers.close)
        stack.push_async_callback(link.close)
        gateway = Gateway(link, has_lease=True)
        relay = Relay(link, transfers, settings.index if is_local else None)
        application = ProcessRoutes(gateway, link, relay, transfers).create_application(is_local)
        statistics = ProcessStatistics(gateway, link, shared.has_public_metrics)
        if not is_local:
            statistics.add_routes(application)
        await stack.enter_async_context(
            serve_sockets(application, sockets, server_context, settings.process_count)
        )
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        fail_over = link.fail_over if len(urls) > 1 else None
        stack.callback(tasks.create_task(gateway.run(fail_over)).cancel)
        if fail_over is not None:
            stack.callback(tasks.create_task(link.return_to_preferred_replica()).cancel)
        if not is_local:  # a replica calls `release_memory` on its own gateways
            stack.callback(tasks.create_task(_release_memory_each_round(gateway, relay)).cancel)
        await channel.serve_calls(relay, statistics)


def run_process(settings: ProcessSettings) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # a terminal sends it to the parent too
    configure_logging(settings.shared.node_id, settings.shared.log_level)
    keep_freed_memory()
    reduce_garbage_collection()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_serve_until_parent_exits(settings))


if __name__ == "__main__":
    run_process(msgspec.json.decode(sys.stdin.buffer.read(), type=ProcessSettings))
