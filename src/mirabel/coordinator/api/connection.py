"""The transport under aiohttp's server. A handler can borrow its input to read a large body.

The event loop's own transports read 256 kB from every connection that has data, keep as much again
with TLS, and wake for every packet of a slow upload; see journal/slow-uplinks.md. This one
reads little until a handler borrows the input, and then wakes only for the bytes that it asks for.
"""

import asyncio
import contextlib
import math
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from typing import Any, Literal, NamedTuple

from mirabel.common.files import Bytes
from mirabel.coordinator.api.turns import TurnQueue
from mirabel.security.tls import REPLICA_PROTOCOL_NAME

# What a request holds while it waits for memory. The rest stays in the kernel and at the sender.
READ_BYTES = 16 << 10
# Encrypting less than this costs less than handing it to a thread.
THREAD_SEND_BYTES_MIN = 128 << 10
# A writer is paused while more than this is unsent.
UNSENT_BYTES_MAX = 64 << 10
TLS_EXCHANGE_TIMEOUT_S = 60.0  # for the handshake, and for the shutdown
# OpenSSL may have taken this much of an incomplete record from the socket (RFC 5246, 6.2.3).
TLS_RECORD_BYTES_MAX = 18 << 10

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_Event = Literal["readable", "writable"]


class SharedResources(NamedTuple):
    """What the connections of one listener share."""

    send_executor: Executor
    handshake_turns: TurnQueue
    transfer_turns: TurnQueue


class Connection(asyncio.Transport):
    """An accepted non-blocking socket. An `SSLSocket` must not have started its handshake.

    Nothing is read while output is blocked, which limits a peer that does not read. It also gives
    a thread that sends the socket to itself.
    """

    def __init__(
        self, peer_socket: socket.socket, protocol: asyncio.Protocol, shared: SharedResources
    ) -> None:
        self._tls_socket = peer_socket if isinstance(peer_socket, ssl.SSLSocket) else None
        context = self._tls_socket.context if self._tls_socket else None
        super().__init__({"socket": peer_socket, "sslcontext": context})
        self._loop = asyncio.get_running_loop()
        self._socket = peer_socket
        self._protocol = protocol
        self._shared = shared
        self._watched_event: _Event | None = None
        self._low_water_bytes = 1
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes = 0
        self._is_thread_sending = False
        self._wakeup = asyncio.Event()  # for `serve`
        self._input_waiter: asyncio.Future[bool] | None = None
        self._is_transferring = False  # between the TLS handshake and the shutdown
        self._is_reading = True
        self._is_input_borrowed = False
        self._is_writer_paused = False
        self._is_closing = False
        self._is_aborted = False

    async def serve(self) -> None:
        """Run the connection until it ends. To stop it, call `abort`; do not cancel it."""
        try:
            # Any peer can cause these errors at will, so they are not logged.
            with contextlib.suppress(OSError):
                await self._wait_for_handshake_turn()
                await self._complete_exchange(ssl.SSLSocket.do_handshake)
                self._protocol.connection_made(self)
                self._is_transferring = True
                self._wakeup.clear()
                self._update_watch()
                await self._wakeup.wait()
                self._protocol.connection_lost(None)
                self._set_low_water(1)
                # A client on uvloop drops its unread data if TCP closes before it has answered.
                await self._complete_exchange(_advance_shutdown)
        finally:
            self._is_transferring = False
            self._watch_socket(None)
            self._unsent.clear()
            self._socket.close()

    @contextlib.contextmanager
    def borrow_input(self) -> Iterator[None]:
        """Within the block, the protocol gets no input, and the caller reads it."""
        self._is_input_borrowed = True
        try:
            yield
        finally:
            self._is_input_borrowed = False
            self._input_waiter = None
            if self._is_transferring:
                self._set_low_water(1)
                self._update_watch()

    async def wait_for_transfer_turn(self, started_at: float) -> None:
        """Call this before moving a large chunk. Under overload the oldest transfer goes first."""
        await self._shared.transfer_turns.wait_for_turn(started_at)

    async def wait_for_input(self, byte_count: int, timeout_s: float) -> bool:
        """Return `True` once about `byte_count` bytes can be read, or `False` after `timeout_s`.

        The kernel also ends the wait when its buffer is half full, or the connection is lost.
        """
        if self._is_closing:
            return True
        self._set_low_water(byte_count - (TLS_RECORD_BYTES_MAX if self._tls_socket else 0))
        waiter = self._input_waiter = self._loop.create_future()
        timer = self._loop.call_later(timeout_s, self._end_input_wait, False)
        self._update_watch()
        try:
            if await waiter or self._is_closing:
                return True
        finally:
            timer.cancel()
        # A late event loop runs the timer first, which says nothing about the peer.
        return not self._unsent and has_event(self._socket, select.POLLIN)

    def read_available(self, buffer: memoryview) -> int:
        """Move what has arrived into `buffer`, and return the count. A lost connection closes."""
        received_bytes = 0
        while received_bytes < len(buffer) and not self._is_closing and not self._unsent:
            try:
                byte_count = self._socket.recv_into(buffer[received_bytes:])
            except _WOULD_BLOCK:
                break
            except OSError:
                self.abort()
                break
            received_bytes += byte_count
            if not byte_count:
                self.close()
            if not self._tls_socket:  # only TLS returns less than it has: one record
                break
        return received_bytes

    def write(self, data: Bytes | Any) -> None:
        """Send or queue `data` without a copy. The caller must not change it afterwards."""
        if self._is_closing or not data:
            return
        self._unsent.append(memoryview(data))
        self._unsent_bytes += len(data)
        if len(self._unsent) == 1:
            self._send_unsent()
        if self._unsent_bytes > UNSENT_BYTES_MAX and not self._is_writer_paused:
            self._is_writer_paused = True
            self._protocol.pause_writing()

    def pause_reading(self) -> None:
        self._is_reading = False

    def resume_reading(self) -> None:
        if not self._is_reading:
            self._is_reading = True
            self._update_watch()

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        self._is_closing = True
        self._end_input_wait(True)
        self._update_watch()

    def abort(self) -> None:
        self._is_aborted = True
        if not self._is_transferring:
            self._wakeup.set()
        self.close()

    async def _wait_for_handshake_turn(self) -> None:
        """Under overload replicas go first, and then the client furthest from its timeout."""
        if self._tls_socket is None:
            return
        async with asyncio.timeout(TLS_EXCHANGE_TIMEOUT_S):
            if not self._is_aborted and not has_event(self._socket, select.POLLIN):
                await self._wait_for_event("readable")
                self._watch_socket(None)
            client_hello = socket.socket.recv(self._socket, READ_BYTES, socket.MSG_PEEK)
            is_replica = REPLICA_PROTOCOL_NAME.encode() in client_hello
            await self._shared.handshake_turns.wait_for_turn(
                -math.inf if is_replica else -self._loop.time()
            )
        if has_event(self._socket, select.POLLRDHUP):
            raise ConnectionResetError("the client closed the connection before the handshake")

    async def _complete_exchange(self, advance_exchange: Callable[[ssl.SSLSocket], object]) -> None:
        """Run the TLS handshake or shutdown to its end. Plaintext has neither."""
        if self._tls_socket is None:
            return
        async with asyncio.timeout(TLS_EXCHANGE_TIMEOUT_S):
            while not self._is_aborted:
                try:
                    advance_exchange(self._tls_socket)
                    return
                except ssl.SSLWantReadError:
                    await self._wait_for_event("readable")
                except ssl.SSLWantWriteError:
                    await self._wait_for_event("writable")
        raise ConnectionAbortedError("the connection was aborted")

    async def _wait_for_event(self, event: _Event) -> None:
        self._watch_socket(event)
        self._wakeup.clear()
        await self._wakeup.wait()

    def _handle_event(self) -> None:
        if not self._is_transferring:
            self._wakeup.set()
        elif self._unsent:
            self._send_unsent()
        elif self._input_waiter is not None:
            self._end_input_wait(True)
        elif self._is_reading and not self._is_input_borrowed:
            self._feed_protocol()
        else:
            # Most pauses end before more input arrives, so the watch is removed only now.
            self._watch_socket(None)

    def _feed_protocol(self) -> None:
        buffer = memoryview(bytearray(READ_BYTES))
        # TLS can deliver a request with its close. aiohttp fails if it then loses the connection.
        if (received_bytes := self.read_available(buffer)) and not self._is_closing:
            self._protocol.data_received(bytes(buffer[:received_bytes]))
            self._update_watch()

    def _end_input_wait(self, is_ready: bool) -> None:
        waiter, self._input_waiter = self._input_waiter, None
        if waiter is not None and not waiter.done():
            waiter.set_result(is_ready)

    def _send_unsent(self) -> None:
        while self._unsent and not self._is_aborted and not self._is_thread_sending:
            chunk = self._unsent[0]
            if self._tls_socket and len(chunk) >= THREAD_SEND_BYTES_MIN:
                self._is_thread_sending = True
                executor = self._shared.send_executor
                sending = self._loop.run_in_executor(executor, self._send_available, chunk)
                sending.add_done_callback(self._finish_thread_send)
            elif not self._record_sent(self._send_available(chunk)):
                break
        if self._is_writer_paused and not self._unsent:
            self._is_writer_paused = False
            self._protocol.resume_writing()
        self._update_watch()

    def _send_available(self, content: memoryview) -> int | None:
        """Return the bytes sent, or `None` if the connection is lost. Any thread may call this.

        With TLS the count is all or nothing: OpenSSL continues when it is given `content` again.
        """
        try:
            return self._socket.send(content)
        except _WOULD_BLOCK:
            return 0
        except OSError:
            return None

    def _finish_thread_send(self, sending: asyncio.Future[int | None]) -> None:
        self._is_thread_sending = False
        if self._record_sent(sending.result()):
            self._send_unsent()
        else:
            self._update_watch()

    def _record_sent(self, sent_bytes: int | None) -> bool:
        """Return whether the first chunk is complete."""
        if sent_bytes is None:
            self.abort()
            return False
        self._unsent_bytes -= sent_bytes
        if rest := self._unsent.popleft()[sent_bytes:]:
            self._unsent.appendleft(rest)
        return not rest

    def _update_watch(self) -> None:
        """Watch the socket for what the connection needs next, or end the transfer."""
        if not self._is_transferring:
            return
        if self._is_thread_sending:
            self._watch_socket(None)
        elif self._is_aborted or (self._is_closing and not self._unsent):
            self._is_transferring = False
            self._watch_socket(None)
            self._wakeup.set()
        elif self._unsent:
            self._watch_socket("writable")
        elif self._input_waiter or (self._is_reading and not self._is_input_borrowed):
            self._watch_socket("readable")
            # The socket does not signal the rest of a TLS record that was read in part.
            if self._tls_socket and self._tls_socket.pending():
                self._loop.call_soon(self._handle_event)
        elif self._watched_event == "writable":
            self._watch_socket(None)

    def _watch_socket(self, event: _Event | None) -> None:
        if event == self._watched_event:
            return
        descriptor = self._socket.fileno()
        if self._watched_event == "readable":
            self._loop.remove_reader(descriptor)
        elif self._watched_event == "writable":
            self._loop.remove_writer(descriptor)
        if event == "readable":
            self._loop.add_reader(descriptor, self._handle_event)
        elif event == "writable":
            self._loop.add_writer(descriptor, self._handle_event)
        self._watched_event = event

    def _set_low_water(self, byte_count: int) -> None:
        byte_count = max(byte_count, 1)
        if byte_count != self._low_water_bytes:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)
            self._low_water_bytes = byte_count


def _advance_shutdown(tls_socket: ssl.SSLSocket) -> None:
    tls_socket.unwrap()
    # If the peer sent a fatal alert, `unwrap` succeeds and leaves it in OpenSSL's per-thread error
    # queue, where it fails the next read of any connection. A failed call empties that queue.
    with contextlib.suppress(ssl.SSLError):
        tls_socket.context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_side=True).read()


def has_event(peer_socket: socket.socket, event_mask: int) -> bool:
    poller = select.poll()
    poller.register(peer_socket, event_mask)
    return bool(poller.poll(0))
