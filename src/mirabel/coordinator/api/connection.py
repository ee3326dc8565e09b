"""The transport under aiohttp's server. It moves large bodies without buffering them.

The event loop's own transports read 256 kB from every connection that has data, and keep as much
again with TLS. In a flood that is most of a replica's memory; see journal/upload-data-path.md. This
one reads little until a handler is ready, and then fills the handler's buffer. It parses nothing:
aiohttp is fed as many filler bytes as it missed, so it still finds the next request.

Only the task that runs `serve` uses the socket, or waits for the thread that does. The other
methods change what that task does next, and wake it.
"""

import asyncio
import contextlib
import socket
import ssl
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import Any, Literal

from aiohttp import StreamReader

from mirabel.common.files import Bytes

# What a request holds while it waits for memory. The rest stays in the kernel and at the sender.
READ_BYTES = 16 << 10
# Encrypting less than this costs less than handing it to a thread.
THREAD_SEND_BYTES_MIN = 128 << 10
# A writer is paused while more than this is unsent.
UNSENT_BYTES_MAX = 64 << 10
TLS_EXCHANGE_TIMEOUT_S = 60.0  # for the handshake, and for the shutdown

_FILLER = bytes(256 << 10)
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_Event = Literal["readable", "writable"]


@dataclass(slots=True)
class _Diversion:
    stream: StreamReader
    buffer: memoryview
    finished: asyncio.Event
    received_bytes: int = 0
    is_expired: bool = False


class Connection(asyncio.Transport):
    """An accepted non-blocking socket. An `SSLSocket` must not have started its handshake."""

    def __init__(
        self, peer_socket: socket.socket, protocol: asyncio.Protocol, executor: Executor
    ) -> None:
        context = peer_socket.context if isinstance(peer_socket, ssl.SSLSocket) else None
        super().__init__({"socket": peer_socket, "sslcontext": context})
        self._loop = asyncio.get_running_loop()
        self._socket = peer_socket
        self._protocol = protocol
        self._executor = executor
        self._wakeup = asyncio.Event()
        self._watched_event: _Event | None = None
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes = 0
        self._diversion: _Diversion | None = None
        self._is_reading = True
        self._is_writer_paused = False
        self._is_closing = False
        self._is_aborted = False

    async def serve(self) -> None:
        """Run the connection until it ends. To stop it, call `abort`; do not cancel it."""
        try:
            # Any peer can cause these errors at will, so they are not logged.
            with contextlib.suppress(OSError):
                await self._complete_exchange(ssl.SSLSocket.do_handshake)
                self._protocol.connection_made(self)
                try:
                    await self._transfer_until_closed()
                finally:
                    self._is_closing = True
                    self._end_diversion()
                    self._protocol.connection_lost(None)
                # A client on uvloop drops its unread data if TCP closes before it has answered.
                await self._complete_exchange(ssl.SSLSocket.unwrap)
        finally:
            self._watch_socket(None)
            self._unsent.clear()
            self._socket.close()

    async def receive_into(self, stream: StreamReader, buffer: memoryview, timeout_s: float) -> int:
        """Receive the next bytes of the body behind `stream`, and return how many arrived.

        `stream` must be drained, and `buffer` no longer than the rest of the body.
        """
        if self._is_closing:
            return 0
        diversion = self._diversion = _Diversion(stream, buffer, asyncio.Event())

        def expire_diversion() -> None:
            diversion.is_expired = True
            self._wakeup.set()

        timer = self._loop.call_later(timeout_s, expire_diversion)
        self._wakeup.set()
        try:
            await diversion.finished.wait()
        except asyncio.CancelledError:
            self.abort()  # the caller cannot learn how much of the body was consumed
            raise
        finally:
            timer.cancel()
        return diversion.received_bytes

    def write(self, data: Bytes | Any) -> None:
        """Queue `data` without a copy. The caller must not change it afterwards."""
        if self._is_closing or not data:
            return
        self._unsent.append(memoryview(data))
        self._unsent_bytes += len(data)
        self._wakeup.set()
        if self._unsent_bytes > UNSENT_BYTES_MAX and not self._is_writer_paused:
            self._is_writer_paused = True
            self._protocol.pause_writing()

    def pause_reading(self) -> None:
        self._is_reading = False

    def resume_reading(self) -> None:
        if not self._is_reading:
            self._is_reading = True
            self._wakeup.set()

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        self._is_closing = True
        self._wakeup.set()

    def abort(self) -> None:
        self._is_aborted = True
        self.close()

    async def _complete_exchange(self, advance_exchange: Callable[[ssl.SSLSocket], object]) -> None:
        """Run the TLS handshake or shutdown to its end. Plaintext has neither."""
        async with asyncio.timeout(TLS_EXCHANGE_TIMEOUT_S):
            while isinstance(self._socket, ssl.SSLSocket):
                if self._is_aborted:
                    raise ConnectionAbortedError("the connection was aborted")
                try:
                    advance_exchange(self._socket)
                    return
                except ssl.SSLWantReadError:
                    await self._wait_for_event("readable")
                except ssl.SSLWantWriteError:
                    await self._wait_for_event("writable")

    async def _transfer_until_closed(self) -> None:
        """Nothing is read while output is blocked, which limits a peer that does not read."""
        while True:
            await self._send_unsent()
            if self._is_aborted or (self._is_closing and not self._unsent):
                return
            if not self._unsent:
                self._receive_input()
            if self._diversion is not None and self._diversion.is_expired:
                self._end_diversion()
            if self._unsent:
                await self._wait_for_event("writable")
            elif self._is_reading or self._diversion is not None:
                # The socket does not signal the rest of a TLS record that was read in part.
                if isinstance(self._socket, ssl.SSLSocket) and self._socket.pending():
                    self._wakeup.set()
                await self._wait_for_event("readable")
            else:
                await self._wait_for_event(None)

    async def _send_unsent(self) -> None:
        while self._unsent and not self._is_aborted:
            chunk = self._unsent[0]
            sent_bytes = await self._send_chunk(chunk)
            self._unsent_bytes -= sent_bytes
            if sent_bytes < len(chunk):
                self._unsent[0] = chunk[sent_bytes:]
                return
            self._unsent.popleft()
        if self._is_writer_paused:
            self._is_writer_paused = False
            self._protocol.resume_writing()

    def _receive_input(self) -> None:
        try:
            if self._diversion is not None:
                self._fill_diversion(self._diversion)
            elif self._is_reading:
                if content := self._socket.recv(READ_BYTES):
                    self._protocol.data_received(content)
                else:
                    self.close()
        except _WOULD_BLOCK:
            pass

    def _fill_diversion(self, diversion: _Diversion) -> None:
        while rest := diversion.buffer[diversion.received_bytes :]:
            if not (received_bytes := self._socket.recv_into(rest)):
                self.close()
                return
            diversion.received_bytes += received_bytes
        self._end_diversion()

    async def _send_chunk(self, chunk: memoryview) -> int:
        if len(chunk) < THREAD_SEND_BYTES_MIN or not isinstance(self._socket, ssl.SSLSocket):
            return _send_available(self._socket, chunk)
        self._watch_socket(None)
        return await self._loop.run_in_executor(
            self._executor, _send_available, self._socket, chunk
        )

    def _end_diversion(self) -> None:
        """This runs before any later byte reaches the parser."""
        diversion, self._diversion = self._diversion, None
        if diversion is None:
            return
        diversion.finished.set()
        for offset in range(0, diversion.received_bytes, len(_FILLER)):
            self._protocol.data_received(_FILLER[: diversion.received_bytes - offset])
            while diversion.stream.exception() is None and diversion.stream.read_nowait():
                pass

    async def _wait_for_event(self, event: _Event | None) -> None:
        """Return after `event` or a change of state, and always let other connections run."""
        if self._wakeup.is_set():
            await asyncio.sleep(0)
        else:
            self._watch_socket(event)
            await self._wakeup.wait()
        self._wakeup.clear()

    def _watch_socket(self, event: _Event | None) -> None:
        if event == self._watched_event:
            return
        descriptor = self._socket.fileno()
        if self._watched_event == "readable":
            self._loop.remove_reader(descriptor)
        elif self._watched_event == "writable":
            self._loop.remove_writer(descriptor)
        if event == "readable":
            self._loop.add_reader(descriptor, self._wakeup.set)
        elif event == "writable":
            self._loop.add_writer(descriptor, self._wakeup.set)
        self._watched_event = event


def _send_available(peer_socket: socket.socket, content: memoryview) -> int:
    """With TLS the count is all or nothing: OpenSSL continues when it is given `content` again."""
    try:
        return peer_socket.send(content)
    except _WOULD_BLOCK:
        return 0
