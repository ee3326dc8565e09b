"""Round trips of a new connection in seconds, by the kernel's times, which omit a busy loop."""

import asyncio
import contextlib
import socket
import ssl
import struct

# Of Linux's `tcp_info`: the milliseconds since the last data that was sent and received, and the
# round trip in microseconds.
_TCP_INFO = struct.Struct("44xI4xI12xI")


async def read_handshake_duration(connection: socket.socket) -> float | None:
    return _read_tcp_info(connection)[2] / 1e6 or None


async def measure_tls_reply(connection: socket.socket) -> float | None:
    """Return how long the server's first reply to a TLS handshake took, or `None` if it closed."""
    loop, outgoing = asyncio.get_running_loop(), ssl.MemoryBIO()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="etcd").do_handshake()
    await loop.sock_sendall(connection, outgoing.read())
    if not await loop.sock_recv(connection, 1):
        return None
    sent_age_ms, received_age_ms, _ = _read_tcp_info(connection)
    return (sent_age_ms - received_age_ms) / 1e3


def _read_tcp_info(connection: socket.socket) -> tuple[int, ...]:
    return _TCP_INFO.unpack(connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size))
