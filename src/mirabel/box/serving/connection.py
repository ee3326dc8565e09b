"""Client connections: timestamped reads, replies in request order, backpressure and limits."""

import contextlib
import math
import select
import socket
import ssl
import time
from collections.abc import Callable

import msgspec

from mirabel.box.serving.arrival import ANCILLARY_BYTES, ArrivalClock
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.http import (
    CONTINUE_REPLY,
    HeadCache,
    HttpError,
    RequestReader,
    mark_last_reply,
)
from mirabel.box.serving.refusals import STALE_REPLY
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.serving.tls_session import TlsSession

_READ_BYTES = 96 << 10  # below the size at which malloc would call mmap
_READY_MASK = select.EPOLLIN | select.EPOLLOUT  # errors and hang-ups have higher bits
# One connection's pipelined requests get this long before the other connections have a turn.
_TURN_S = 0.002
_QUEUED_REPLY_COUNT_MAX = 8192
_LONG_BACKLOG_COUNT = 64  # ready sockets
_UNTIMED_READ_COUNT = 15


class PendingReply(msgspec.Struct, gc=False):
    """A reply's position in its connection. Set `content`, then call `connection.flush()`."""

    connection: "Connection"
    content: bytes | None


# Takes the connection, the body, the arrival time and the current time. It may raise `HttpError`.
Handler = Callable[["Connection", bytes, float, float], bytes | PendingReply]


class Connection:
    __slots__ = (
        "_accepted_at_s",
        "_arrivals_s",
        "_buffered_bytes",
        "_has_input_ended",
        "_is_closed",
        "_is_closing",
        "_is_paused",
        "_is_shut_down",
        "_output",
        "_pool",
        "_read_at_s",
        "_reader",
        "_replies",
        "_socket",
        "_tls",
        "_transfer_started_at_s",
        "_unread_since_s",
    )

    def __init__(self, pool: "ConnectionPool", client: socket.socket) -> None:
        self._pool = pool
        self._socket = client
        self._tls = TlsSession(pool.tls_context) if pool.tls_context else None
        self._reader = RequestReader(pool.heads)
        self._replies: list[bytes | PendingReply] = []
        self._output = b""  # accepted for sending, and not yet taken by the kernel
        self._buffered_bytes = 0
        self._is_paused = False  # input is left unread until `_resume` runs
        self._is_closing = False  # no further request will be parsed
        self._has_input_ended = self._is_shut_down = self._is_closed = False
        self._accepted_at_s = time.monotonic()
        self._read_at_s = -math.inf
        self._transfer_started_at_s = math.inf
        self._unread_since_s: float | None = None  # set if the last read left data behind
        self._arrivals_s = (0.0, 0.0)  # of the last read: its earlier requests, and its last one

    def handle_events(self, mask: int) -> None:
        if (self._output and not self._send_queued_output()) or self._is_paused:
            return
        pool = self._pool
        try:
            if is_untimed := pool.untimed_read_count > 0:
                pool.untimed_read_count -= 1
                data = self._socket.recv(_READ_BYTES)
            else:
                data, ancillary, _, _ = self._socket.recvmsg(_READ_BYTES, ANCILLARY_BYTES)
        except BlockingIOError:
            return
        except OSError:
            self.close()
            return
        is_drained = len(data) < _READ_BYTES
        if not data:
            self._has_input_ended = self._is_closing = True
            self.flush()
        elif not is_drained or mask > _READY_MASK:
            pool.loop.rearm(self._socket.fileno())
        if self._is_closing:
            return
        previous_read_s = self._read_at_s
        now_s = self._read_at_s = time.monotonic()
        if is_untimed:
            arrival_s = pool.stale_arrival_s
        elif ancillary:
            arrival_s = pool.clock.convert_timestamp(
                ancillary[0][2], pool.loop.unread_since_s, now_s
            )
        else:
            arrival_s = pool.loop.unread_since_s
        if self._tls is not None:
            data = self._decrypt_input(self._tls, data)
        if is_drained and not self._replies and (request := self._reader.match_request(data)):
            self._unread_since_s = None
            handler, body = request
            reply = self._call_handler(handler, body, arrival_s, now_s)
            if type(reply) is not bytes:
                self._replies.append(reply)
                return
            self._send_output(reply if self._tls is None else self._tls.encrypt(reply))
            if not is_untimed and reply is STALE_REPLY:
                pool.skip_timestamps(arrival_s)
            return
        # The kernel stamps only the newest bytes of a read. Pipelined requests before them get the
        # earliest time at which they can have arrived.
        oldest_arrival_s = self._unread_since_s or max(previous_read_s, pool.loop.unread_since_s)
        self._unread_since_s = None if is_drained else arrival_s
        self._arrivals_s = (min(oldest_arrival_s, arrival_s), arrival_s)
        self._reader.feed_bytes(data)
        self._handle_requests(now_s)

    def flush(self) -> None:
        """Send the replies that are complete and not behind an incomplete one."""
        replies = self._replies
        contents = []
        for reply in replies:
            content = reply if isinstance(reply, bytes) else reply.content
            if content is None:
                break
            contents.append(content)
        del replies[: len(contents)]
        if self._is_closed:
            return
        is_finished = self._is_closing and not replies
        if contents:
            if is_finished:
                contents[-1] = mark_last_reply(contents[-1])
            data = b"".join(contents)
            self._send_output(data if self._tls is None else self._tls.encrypt(data))
        if is_finished:
            self._shut_down()

    def refuse(self, error: HttpError) -> None:
        """Answer with `error` after the pending replies, and end the connection."""
        self._replies.append(error.encode_reply())
        self._is_closing = True

    def check_timeouts(self, now_s: float) -> None:
        settings = self._pool.settings
        if now_s - self._transfer_started_at_s > settings.transfer_timeout_s:
            if self._is_closing or self._output:
                self.close()
                return
            limit = f"transfer_timeout_s={settings.transfer_timeout_s:g}"
            self.refuse(HttpError(408, f"the request was incomplete after {limit}"))
            self.flush()
        elif (
            now_s - max(self._accepted_at_s, self._read_at_s) > settings.idle_timeout_s
            and not self._replies
        ):
            self.close()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = self._is_closing = self._is_paused = True
            self._output = b""
            self._discard_input()
            self._pool.remove_connection(self, self._socket.fileno())
            self._socket.close()

    def _call_handler(
        self, handler: Handler, body: bytes, arrival_s: float, now_s: float
    ) -> bytes | PendingReply:
        try:
            return handler(self, body, arrival_s, now_s)
        except HttpError as error:
            return error.encode_reply()

    def _decrypt_input(self, tls: TlsSession, data: bytes) -> bytes:
        try:
            plaintext = tls.decrypt(data)
        except ssl.SSLError:
            self._send_output(tls.take_output())
            self.close()
            return b""
        if handshake := tls.take_output():
            self._pool.waited_on_at_s = self._read_at_s
            self._send_output(handshake)
        return plaintext

    def _handle_requests(self, now_s: float) -> None:
        reader, replies, turn_end_s = self._reader, self._replies, now_s + _TURN_S
        try:
            while not self._is_closing and (request := reader.read_request()):
                head, handler, body = request
                is_last = not reader.unparsed_bytes
                replies.append(self._call_handler(handler, body, self._arrivals_s[is_last], now_s))
                self._is_closing = not head.keep_alive
                self._transfer_started_at_s = math.inf
                if is_last:
                    break
                if (now_s := time.monotonic()) > turn_end_s:
                    self._is_paused = True
                    self._pool.loop.defer(self._resume)
                    break
            else:
                self._wait_for_input(now_s)
            if reader.unparsed_bytes != self._buffered_bytes:
                self._account_input()
            if len(replies) > _QUEUED_REPLY_COUNT_MAX:
                raise HttpError(503, f"refused: pipeline (over {_QUEUED_REPLY_COUNT_MAX} replies)")
        except HttpError as error:
            self.refuse(error)
        if self._is_closing or (replies and isinstance(replies[0], bytes)):
            self.flush()

    def _wait_for_input(self, now_s: float) -> None:
        if self._reader.is_incomplete:
            self._transfer_started_at_s = min(self._transfer_started_at_s, now_s)
            self._pool.waited_on_at_s = now_s
        if self._reader.needs_continue:
            self._reader.needs_continue = False
            self._replies.append(CONTINUE_REPLY)

    def _resume(self) -> None:
        if not self._is_closed:
            self._is_paused = False
            self._pool.loop.rearm(self._socket.fileno())
            self._handle_requests(time.monotonic())

    def _account_input(self) -> None:
        pool, byte_count = self._pool, self._reader.unparsed_bytes
        has_grown = byte_count > self._buffered_bytes
        pool.buffered_bytes += byte_count - self._buffered_bytes
        self._buffered_bytes = byte_count
        if has_grown and pool.buffered_bytes > pool.settings.buffered_bytes_max:
            limit = f"buffered_bytes_max={pool.settings.buffered_bytes_max}"
            raise HttpError(503, f"refused: memory (incomplete requests exceed {limit})")

    def _discard_input(self) -> None:
        self._reader = RequestReader(self._pool.heads)
        self._account_input()

    def _send_output(self, data: bytes) -> None:
        """Send or queue `data`. No input is read while output is queued, which bounds it."""
        try:
            sent_bytes = 0 if self._output else self._socket.send(data)
        except BlockingIOError:
            sent_bytes = 0
        except OSError:
            self.close()
            return
        if sent_bytes < len(data):
            self._output += data[sent_bytes:]
            self._pool.blocked_connections.add(self)
            self._transfer_started_at_s = min(self._transfer_started_at_s, time.monotonic())

    def _send_queued_output(self) -> bool:
        """Return whether the kernel has taken all of it."""
        data, self._output = self._output, b""
        self._send_output(data)
        if self._output or self._is_closed:
            return False
        self._pool.blocked_connections.discard(self)
        self._transfer_started_at_s = math.inf
        self._pool.loop.rearm(self._socket.fileno())
        self.flush()
        return True

    def _shut_down(self) -> None:
        """End the output, then discard input until the client closes.

        Closing with unread input would reset the connection, and could destroy the last reply.
        """
        if self._tls is not None and not self._is_shut_down and not self._is_closed:
            self._send_output(self._tls.close())
        if self._output or self._is_closed:
            return
        if self._has_input_ended:
            self.close()
        elif not self._is_shut_down:
            self._is_shut_down = True
            self._transfer_started_at_s = time.monotonic()
            self._discard_input()
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_WR)


class ConnectionPool:
    """The open connections, and what they share."""

    def __init__(
        self,
        loop: EventLoop,
        clock: ArrivalClock,
        heads: HeadCache[Handler],
        settings: ServerSettings,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self.loop = loop
        self.clock = clock
        self.heads = heads
        self.settings = settings
        self.tls_context = tls_context
        self.connections: set[Connection] = set()
        self.blocked_connections: set[Connection] = set()  # with replies not yet in the kernel
        # This many reads take `stale_arrival_s` as their arrival time; see `skip_timestamps`.
        self.untimed_read_count = 0
        self.stale_arrival_s = -math.inf
        self.buffered_bytes = 0
        # The last time at which a client could not continue until the server read or wrote.
        self.waited_on_at_s = -math.inf

    def skip_timestamps(self, stale_arrival_s: float) -> None:
        """Treat the next few reads of a long backlog as stale, like the one that was just refused.

        Sockets are read in order of arrival, so these are nearly as old, and their timestamps
        would be a tenth of the cost of refusing them.
        """
        if self.loop.count_events() >= _LONG_BACKLOG_COUNT:
            self.untimed_read_count = _UNTIMED_READ_COUNT
            self.stale_arrival_s = stale_arrival_s

    def check_timeouts(self, now_s: float) -> None:
        for connection in list(self.connections):
            connection.check_timeouts(now_s)

    def remove_connection(self, connection: Connection, descriptor: int) -> None:
        self.loop.unregister(descriptor)
        self.connections.discard(connection)
        self.blocked_connections.discard(connection)

    def add_connection(self, client: socket.socket, refusal: HttpError | None) -> None:
        client.setblocking(False)
        connection = Connection(self, client)
        self.connections.add(connection)
        self.loop.register(client.fileno(), connection.handle_events)
        if refusal is None:
            # The first request has usually arrived, and must not wait for another poll.
            self.untimed_read_count = 0  # this read is not part of the backlog
            connection.handle_events(select.EPOLLIN)
        else:
            connection.refuse(refusal)
            connection.flush()
