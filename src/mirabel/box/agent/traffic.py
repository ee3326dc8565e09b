"""Counts the agent's traffic as a mobile operator bills it: whole IP packets, in both directions.

The figures are the kernel's, so they include HTTP, TLS handshakes, acknowledgements and
retransmissions. DNS look-ups are not counted.
"""

import socket
import struct
from typing import Any

# From `struct tcp_info` in linux/tcp.h (Linux 4.19): tcpi_bytes_received, tcpi_segs_out,
# tcpi_segs_in and tcpi_bytes_sent.
_TCP_INFO = struct.Struct("128xQII56xQ")
# An IP header, and a TCP header with the timestamp option.
_HEADER_BYTES = {socket.AF_INET: 52, socket.AF_INET6: 72}
# The FIN and its acknowledgement pass, each way, after the last reading.
_CLOSING_SEGMENT_COUNT = 2
# A peer that acknowledges nothing for this long is gone, as after a change of the box's address.
_USER_TIMEOUT_MS = 20_000


class TrafficMeter:
    def __init__(self) -> None:
        self._totals: dict[socket.socket, tuple[int, int]] = {}
        self._sent_bytes = 0
        self._received_bytes = 0

    def create_socket(self, address_info: Any) -> socket.socket:
        """A socket factory for aiohttp, on asyncio's own event loop, which calls `close`."""
        family, kind, protocol, _, _ = address_info
        connection = _MeteredSocket(family, kind, protocol)
        connection.meter = self
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _USER_TIMEOUT_MS)
        self._totals[connection] = (0, 0)
        return connection

    def collect_bytes(self) -> tuple[int, int]:
        """Return the bytes sent and received since the previous call."""
        for connection in self._totals:
            self._read_socket(connection)
        counts = self._sent_bytes, self._received_bytes
        self._sent_bytes = self._received_bytes = 0
        return counts

    def remove_socket(self, connection: socket.socket) -> None:
        if connection in self._totals:
            self._read_socket(connection, _CLOSING_SEGMENT_COUNT)
            del self._totals[connection]

    def _read_socket(self, connection: socket.socket, extra_segment_count: int = 0) -> None:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        received, segments_out, segments_in, sent = _TCP_INFO.unpack(
            info.ljust(_TCP_INFO.size, b"\0")
        )
        if received:
            segments_out += extra_segment_count
            segments_in += extra_segment_count
        header_bytes = _HEADER_BYTES[connection.family]
        totals = sent + segments_out * header_bytes, received + segments_in * header_bytes
        previous = self._totals[connection]
        # A failed connect resets the kernel's counters.
        self._sent_bytes += max(totals[0] - previous[0], 0)
        self._received_bytes += max(totals[1] - previous[1], 0)
        self._totals[connection] = totals


class _MeteredSocket(socket.socket):
    meter: TrafficMeter

    def close(self) -> None:
        self.meter.remove_socket(self)
        super().close()
