"""The TCP connection of one upload attempt, whose progress only the kernel knows."""

import asyncio
import socket
import struct
from typing import NamedTuple, cast

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

CHUNK_BYTES = 1 << 18  # bounds what the transport copies into its write buffer
# From `struct tcp_info` in linux/tcp.h: tcpi_retransmits, tcpi_probes, tcpi_last_ack_recv,
# tcpi_rtt, tcpi_bytes_acked and tcpi_bytes_received.
_TCP_INFO = struct.Struct("2xBB52xI8xI48xQQ")


class Progress(NamedTuple):
    transferred_bytes: int = 0  # those acknowledged, and those received, such as interim replies
    silence_s: float = 0.0  # since the last acknowledgement, if retransmissions go unanswered
    round_trip_s: float = 0.0  # smoothed; a busy replica's kernel still acknowledges at once
    acknowledged_bytes: int = 0


class UploadConnection:
    def __init__(self) -> None:
        self._transport: asyncio.Transport | None = None
        self._user_timeout_ms = 0
        self.was_opened = False
        self.retry_delay_s = 0.0  # from the upload's start to this connection's

    def attach_transport(self, transport: asyncio.Transport | None) -> None:
        self._transport, self.was_opened = transport, True
        # TCP_USER_TIMEOUT also expires while a healthy replica leaves a queued upload unread.
        if connection := self._get_socket():
            option = (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
            self._user_timeout_ms = connection.getsockopt(*option)
            connection.setsockopt(*option, 0)

    def detach_transport(self) -> None:
        if connection := self._get_socket():
            connection.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, self._user_timeout_ms
            )
        self._transport = None

    def abort(self) -> None:
        """Close the connection, and discard what the kernel has yet to send."""
        if connection := self._get_socket():
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if self._transport is not None:
            self._transport.abort()

    def read_progress(self) -> Progress:
        if (connection := self._get_socket()) is None:
            return Progress()
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        retransmit_count, probe_count, silence_ms, round_trip_us, *byte_counts = _TCP_INFO.unpack(
            info.ljust(_TCP_INFO.size, b"\0")
        )
        silence_s = silence_ms / 1000 if retransmit_count + probe_count > 1 else 0
        return Progress(sum(byte_counts), silence_s, round_trip_us / 1e6, byte_counts[0])

    def _get_socket(self) -> socket.socket | None:
        if self._transport is None or self._transport.is_closing():
            return None
        return cast(socket.socket | None, self._transport.get_extra_info("socket"))


class UploadBody(aiohttp.Payload):
    def __init__(self, content: memoryview, connection: UploadConnection) -> None:
        super().__init__(content)
        self._content = content
        self._connection = connection

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._content, encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._connection.attach_transport(cast(StreamWriter, writer).transport)
        writer.send_headers()  # or they share a TLS record with 16 KiB, which may take seconds
        for offset in range(0, len(self._content), CHUNK_BYTES):
            await writer.write(self._content[offset : offset + CHUNK_BYTES])
