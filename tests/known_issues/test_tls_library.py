"""A bug of aiofastnet, which the replicas avoid with `REPLICA_TLS_BUFFER_BYTES`."""

import asyncio
import contextlib
import socket

import aiofastnet

from tests.coordinator.transport.test_transfers import Server
from tests.support.known_issues import mark_known_issue

CONTENT_BYTES = 1 << 16


class PausingReader(asyncio.BufferedProtocol):
    """Pauses after each read of at most 16 KiB, and resumes in the next iteration of the loop."""

    def __init__(self):
        self.byte_count, self.is_complete = 0, asyncio.Event()
        self._buffer = bytearray(1 << 14)

    def connection_made(self, transport):
        self._transport = transport

    def get_buffer(self, size_hint):
        return self._buffer

    def buffer_updated(self, byte_count):
        self.byte_count += byte_count
        if self.byte_count == CONTENT_BYTES:
            self.is_complete.set()
        self._transport.pause_reading()
        asyncio.get_running_loop().call_soon(self._transport.resume_reading)


# Not strict, because a later release of aiofastnet may fix it.
@mark_known_issue("input in the TLS buffer waits for more to arrive", is_deterministic=False)
async def test_tls_input_that_a_pause_left_in_the_buffer_is_delivered(tmp_path):
    server, reader = Server(tmp_path, True, 0), PausingReader()
    accepted, connected = socket.socketpair()
    (transport, _), (_, writer) = await asyncio.gather(
        aiofastnet.connect_accepted_socket(
            asyncio.get_running_loop(), lambda: reader, accepted, ssl=server.server_context
        ),
        asyncio.open_connection(
            sock=connected, ssl=server.client_context, server_hostname="127.0.0.1"
        ),
    )
    writer.write(bytes(CONTENT_BYTES))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(reader.is_complete.wait(), 2)
    transport.abort()
    writer.transport.abort()
    assert reader.byte_count == CONTENT_BYTES
