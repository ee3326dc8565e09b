"""A TCP proxy that delays, limits or cuts what it forwards."""

import asyncio
import contextlib
import functools
import socket
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol

import uvloop

from mirabel.cluster.plan import LOOPBACK_HOST

OUTAGE_POLL_INTERVAL_S = 0.05
_SEGMENT_BYTES = 1400
_BUFFER_BYTES = 16 << 10


class Channel(Protocol):
    """The conditions of one connection."""

    def get_chunk_bytes(self, is_upstream: bool) -> int:
        """Return the most bytes to read at once."""

    async def transmit_chunk(self, chunk: bytes, is_upstream: bool) -> int | None:
        """Wait until `chunk` may pass. To cut the connection, return how many bytes pass first.

        An empty chunk stands for the opening or the closing of the connection.
        """


@dataclass(frozen=True)
class Route:
    port: int
    target_port: int
    create_channel: Callable[[socket.socket], Channel]  # takes the accepted socket
    has_small_buffers: bool = False


def prepare_proxy(routes: Sequence[Route]) -> Callable[[], None]:
    """Listen on each route's port, and return a function that forwards until it is killed."""
    loop = uvloop.new_event_loop()
    for route in routes:
        handler = functools.partial(_forward_connection, route)
        server = asyncio.start_server(handler, sock=_create_listener(route), limit=_BUFFER_BYTES)
        loop.run_until_complete(server)
    return loop.run_forever


def _create_listener(route: Route) -> socket.socket:
    listener = socket.create_server((LOOPBACK_HOST, route.port))
    if route.has_small_buffers:
        # The sender's buffer grows with the segment size. With loopback's 64 kB segments it would
        # take a whole update at once, and an abandoned upload would keep occupying the link.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SEGMENT_BYTES)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    return listener


async def _forward_connection(
    route: Route, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
) -> None:
    with contextlib.suppress(OSError), contextlib.closing(client_writer):
        channel = route.create_channel(client_writer.get_extra_info("socket"))
        await channel.transmit_chunk(b"", True)
        target_reader, target_writer = await asyncio.open_connection(
            LOOPBACK_HOST, route.target_port
        )
        with contextlib.closing(target_writer):
            await asyncio.gather(
                _forward_stream(channel, client_reader, target_writer, client_writer, True),
                _forward_stream(channel, target_reader, client_writer, target_writer, False),
            )


async def _forward_stream(
    channel: Channel,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    source_writer: asyncio.StreamWriter,
    is_upstream: bool,
) -> None:
    """Closing `writer` at the end also ends the opposite direction."""
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while not writer.is_closing():
            chunk = await reader.read(channel.get_chunk_bytes(is_upstream))
            cut_offset = await channel.transmit_chunk(chunk, is_upstream)
            if not chunk or writer.is_closing():
                return
            writer.write(chunk[:cut_offset])
            if cut_offset is not None:
                source_writer.transport.abort()
                return
            await writer.drain()
