"""A layer under aiohttp that lets a handler receive its body straight into a buffer.

aiohttp reads 256 kB from every connection that has data, and copies each chunk twice. In a flood
that is most of a replica's memory and much of its time; see journal/upload-data-path.md. This layer
reads little until a handler is ready, and then has the kernel fill the handler's buffer. It parses
nothing: aiohttp is fed as many filler bytes as it missed, so it still finds the next request.
"""

import asyncio
import resource
from dataclasses import dataclass

from aiohttp import StreamReader

# What a request holds while it waits for memory. The rest stays in the kernel and at the sender.
READ_BYTES = 16 << 10
CONNECTIONS_MAX = 50_000

_SCRATCH = memoryview(bytearray(READ_BYTES))  # shared: its content is copied before the next read
_FILLER = bytes(256 << 10)


class ConnectionLimit:
    """Connections beyond the limit are closed at once, so that the stores can still open files."""

    def __init__(self) -> None:
        descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self.count_max = min(CONNECTIONS_MAX, descriptor_count * 7 // 8)
        self.transports: set[asyncio.BaseTransport] = set()


@dataclass(slots=True)
class _Diversion:
    stream: StreamReader
    buffer: memoryview
    finished: asyncio.Event
    received_bytes: int = 0


class DivertingProtocol(asyncio.BufferedProtocol):
    def __init__(self, http_protocol: asyncio.Protocol, limit: ConnectionLimit) -> None:
        self._limit = limit
        self._http_protocol = http_protocol
        self._diversion: _Diversion | None = None

    def get_buffer(self, sizehint: int) -> memoryview:
        diversion = self._diversion
        return _SCRATCH if diversion is None else diversion.buffer[diversion.received_bytes :]

    def buffer_updated(self, nbytes: int) -> None:
        diversion = self._diversion
        if diversion is None:
            self._http_protocol.data_received(bytes(_SCRATCH[:nbytes]))
            return
        diversion.received_bytes += nbytes
        if diversion.received_bytes == len(diversion.buffer):
            self._end_diversion()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._http_protocol.connection_made(transport)
        self._limit.transports.add(transport)
        self._transport = transport
        if len(self._limit.transports) > self._limit.count_max:
            transport.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._limit.transports.discard(self._transport)
        if self._diversion is not None:
            self._diversion.finished.set()
            self._diversion = None
        self._http_protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._http_protocol.pause_writing()

    def resume_writing(self) -> None:
        self._http_protocol.resume_writing()

    async def receive_into(self, stream: StreamReader, buffer: memoryview, timeout_s: float) -> int:
        """Receive the next bytes of the body behind `stream`, and return how many arrived.

        `stream` must be drained, and `buffer` no longer than the rest of the body.
        """
        diversion = self._diversion = _Diversion(stream, buffer, asyncio.Event())
        timer = asyncio.get_running_loop().call_later(timeout_s, diversion.finished.set)
        try:
            await diversion.finished.wait()
        finally:
            timer.cancel()
            self._end_diversion()
        return diversion.received_bytes

    def _end_diversion(self) -> None:
        """This runs before any later byte reaches the parser."""
        diversion, self._diversion = self._diversion, None
        if diversion is None:
            return
        for offset in range(0, diversion.received_bytes, len(_FILLER)):
            self._http_protocol.data_received(_FILLER[: diversion.received_bytes - offset])
            while diversion.stream.read_nowait():
                pass
        diversion.finished.set()
