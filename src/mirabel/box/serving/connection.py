"""Client connections: timestamped reads, replies in request order, backpressure and limits."""

import contextlib
import fcntl
import functools
import itertools
import logging
import math
import select
import socket
import ssl
import struct
import termios
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Concatenate, ParamSpec

from mirabel.box.serving.arrival import ANCILLARY_BYTES, ArrivalClock, UnreadInput, exclude_fin
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.handshakes import HandshakeQueue
from mirabel.box.serving.http import (
    CONTINUE_REPLY,
    Body,
    HeadCache,
    HttpError,
    RequestReader,
    mark_last_reply,
)
from mirabel.box.serving.jobs import Job, JobRunner, PendingReply, Reply, encode_exception
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.serving.tls_session import TlsSession

logger = logging.getLogger(__name__)

MASK_AGE_MAX_S = 0.02
READ_BYTES = 152 << 10  # takes a 720p JPEG or a frame of 224x224x3 at once
READY_MASK = select.EPOLLIN | select.EPOLLOUT  # errors and hang-ups have higher bits
# One read's requests get this long. The rest is deferred, and so gets one slice per iteration.
_TIME_SLICE_S = 0.0005
_QUEUED_REPLY_COUNT_MAX = 8192
_EVICTION_IDLE_MIN_S = 0.25
# After its unrequested refusal, a connection refuses the requests in flight for at least this long.
_LINGER_MIN_S = 0.25
# So many linger beyond `connection_count_max`, on the descriptors that `Acceptor` reserves.
_EVICTED_CONNECTION_COUNT_MAX = 16
_IDLE_REFUSAL = HttpError(503, "refused: connections (the box has closed this idle connection)")

# Takes the connection, the body, the arrival time and the current time. It may raise `HttpError`.
Handler = Callable[["Connection", Body, float, float], Reply | Job]

P = ParamSpec("P")


class _JobPlaceholder:
    """Keeps the position of a job's reply, so that a later refusal cannot take it."""

    content: bytes | None = None


_JOB_PLACEHOLDER = _JobPlaceholder()


def _close_on_exception(
    method: Callable[Concatenate["Connection", P], None],
) -> Callable[Concatenate["Connection", P], None]:
    """Confine an exception in `method`, which the main loop calls, to its connection."""

    @functools.wraps(method)
    def call_method(connection: "Connection", /, *args: P.args, **kwargs: P.kwargs) -> None:
        try:
            method(connection, *args, **kwargs)
        except Exception:
            logger.exception("connection_failed")
            connection.close()

    return call_method


class Connection:
    def __init__(self, pool: "ConnectionPool", client: socket.socket) -> None:
        self._pool = pool
        self.socket = client
        # It has no handshake, no unparsed input, no queued output, and at most one unsent reply.
        self.is_plain = False
        self._tls = TlsSession(pool.tls_context) if pool.tls_context else None
        self.has_tls = self._tls is not None
        self._reader = RequestReader(pool.heads)
        self.replies: list[Reply] = []  # those that are unsent, in the order of the requests
        self._versioned_reply_ids: set[int] = set()  # of those that are complete and name a version
        self.flushed_count = 0  # the index of `replies[0]`
        self._sent_callbacks: dict[int, Callable[[float], None]] = {}  # by index in `replies`
        self.has_unsent_version = False  # the kernel lacks part of a reply that names a version
        self._output = bytearray()  # accepted for sending, and not yet taken by the kernel
        self._resumes_after_output = False  # `_resume` runs once the kernel has taken `_output`
        self._buffered_bytes = 0
        self._is_paused = False  # input is left unread until `_resume` runs
        self._is_closing = False  # no further request will be parsed
        self._is_refused = False  # the last reply is from `refuse`
        # After `refuse_next_request`: the replies to further requests, and the time of that call.
        self._crossing_replies: Iterator[bytes] | None = None
        self._lingers_since_s = math.inf
        self._has_pipelined = False
        self._keeps_alive = True  # after the newest request
        self._has_input_ended = self._is_shut_down = self._is_closed = False
        self._accepted_at_s = time.monotonic()
        self.read_at_s = -math.inf
        self._transfer_started_at_s = math.inf  # of the incomplete request, or of the shutdown
        self._unread_since_s: float | None = None  # set if the last read left data behind
        self._unread_input: UnreadInput | None = None  # of the reads since the socket was drained
        self._arrivals_s = (0.0, 0.0)  # of the last read: its earlier requests, and its last one

    def read_first_input(self, connected_at_s: float) -> None:
        """Read the requests that have arrived since `connected_at_s`, unseen by the event loop."""
        self._unread_since_s = connected_at_s
        self.handle_events(select.EPOLLIN)

    def read_client_hello(self) -> None:
        self.handle_events(select.EPOLLIN, has_handshake_turn=True)

    @_close_on_exception
    def handle_events(self, mask: int, has_handshake_turn: bool = False) -> None:
        """Read once, unless the connection is blocked or paused."""
        if (self._output and not self._send_queued_output()) or self._is_paused:
            if mask & select.EPOLLIN and self._unread_since_s is None:
                self._unread_since_s = max(self.read_at_s, self._pool.loop.unread_since_s)
            return
        if self._tls is not None and not self._is_closing:
            if self._tls.has_input_ended:
                self._is_closing = True
                self.flush()
            elif self._tls.awaits_hello and not has_handshake_turn:
                if mask > READY_MASK:  # the client has left, and needs no signature
                    self.close()
                elif mask & select.EPOLLIN:
                    since_s = self._unread_since_s or self._pool.loop.unread_since_s
                    self._pool.handshakes.add_connection(self, since_s)
                return
        read_at_s = time.monotonic()
        try:
            data, ancillary, _, _ = self.socket.recvmsg(READ_BYTES, ANCILLARY_BYTES)
        except BlockingIOError:
            self._unread_since_s = self._unread_input = None
        except OSError:
            self.close()
        else:
            self.handle_input(data, ancillary, mask, read_at_s)

    @_close_on_exception
    def handle_input(
        self,
        data: bytes,
        ancillary: list[tuple[int, int, bytes]],
        mask: int,
        read_at_s: float,
        plaintext: bytes | None = None,
    ) -> None:
        """Handle the result of one `recvmsg` of up to `READ_BYTES`, begun after `read_at_s`.

        `plaintext` is the result of `decrypt_input(data)`, if the caller has called that.
        """
        pool, previous_read_s, self.is_plain = self._pool, self.read_at_s, False
        loop, is_drained = pool.loop, len(data) < READ_BYTES
        if not data:
            self._has_input_ended = self._is_closing = True
            self.flush()
        elif not is_drained or mask > READY_MASK:
            loop.rearm(self.socket.fileno())
        if self._is_closing:
            return
        now_s, self.read_at_s, byte_count = time.monotonic(), read_at_s, len(data)
        arrival_s = loop.unread_since_s
        if ancillary:
            arrival_s = pool.clock.convert_timestamp(ancillary[0][2], arrival_s, now_s)
            # The mask lacks a FIN that came after the poll, or before the first read.
            is_mask_old = now_s - loop.polled_at_s > MASK_AGE_MAX_S or previous_read_s < 0.0
            if mask > READY_MASK or is_mask_old or self._unread_input:
                arrival_s = exclude_fin(self.socket, arrival_s, now_s)
            loop.record_arrival(arrival_s)
        if self._tls is not None:
            data = self.decrypt_input(data) if plaintext is None else plaintext
            if self._is_closed:
                return
            if self._tls.has_input_ended:  # the timestamp is that of the close_notify
                arrival_s = min(arrival_s, self._get_oldest_arrival(previous_read_s))
        # The kernel stamps only the newest bytes of a read. Pipelined requests before them get
        # the earliest time at which they can have arrived.
        oldest_arrival_s = self._get_oldest_arrival(previous_read_s)
        oldest_arrival_s = min(oldest_arrival_s, arrival_s)
        if is_drained:
            self._unread_since_s = self._unread_input = None
        else:  # the timestamp may be that of bytes which are still unread
            unread = self._unread_input = self._unread_input or UnreadInput(oldest_arrival_s)
            self._unread_since_s = unread.record_read(self.socket, byte_count, now_s)
            arrival_s = min(arrival_s, self._unread_since_s)
        self._arrivals_s = (oldest_arrival_s, arrival_s)
        self._reader.buffer += data
        self._handle_requests(now_s)
        if not is_drained:
            self._defer_read()
        is_busy = self._output or self._is_paused or self._is_closing or self._reader.is_incomplete
        is_busy = is_busy or self._crossing_replies is not None
        if tls := self._tls:
            is_busy = is_busy or tls.awaits_hello or tls.has_input_ended or tls.handshake_bytes > 0
        self.is_plain = is_drained and len(self.replies) < 2 and not is_busy

    def _defer_read(self) -> None:
        """A backlog may hold many requests, so it does not wait for a poll after each read."""
        is_waiting = self._is_paused or len(self.replies) > _QUEUED_REPLY_COUNT_MAX // 16
        if (unread := self._unread_input) and not (is_waiting or unread.is_deferred):
            unread.is_deferred = True
            self._pool.loop.defer(functools.partial(self._read_backlog, unread))

    def _read_backlog(self, unread: UnreadInput) -> None:
        unread.is_deferred = False
        if unread is self._unread_input and not self._is_closing:
            self.handle_events(select.EPOLLIN)

    def _get_oldest_arrival(self, previous_read_s: float) -> float:
        return self._unread_since_s or max(previous_read_s, self._pool.loop.unread_since_s)

    def send_reply(self, reply: PendingReply, content: bytes, has_version: bool = True) -> bool:
        """Complete `reply`. Return False if it is part of a pipeline, which then needs `flush`."""
        if self.is_plain:
            self.replies.clear()
            self.send_complete_reply(content, has_version)
            return True
        self.has_unsent_version |= has_version
        reply.content = content
        if len(self.replies) > 1 or self._is_closing:
            return False
        self.flush()
        return True

    def send_complete_reply(self, content: bytes, has_version: bool = False) -> None:
        """Answer the only request of a plain connection, which has no entry in `replies`."""
        try:
            if self._tls is not None:
                content = self._tls.encrypt(content)
            if not (content := content[self.socket.send(content) :]):
                return
        except ssl.SSLError:  # as in `_send_plaintext`
            self.close()
            return
        except OSError:
            pass  # `_send_output` meets it again
        self.has_unsent_version = has_version
        self._send_output(content)

    def get_reply_index(self) -> int:
        """Return the index of the reply to the request that is being handled."""
        replies = self.replies
        if replies and replies[-1] is _JOB_PLACEHOLDER:
            return self.flushed_count + len(replies) - 1
        return self.flushed_count + len(replies)

    def watch_reply(self, reply_index: int, on_sent: Callable[[float], None]) -> bool:
        """Return whether earlier replies delay this one. If so, `on_sent` gets its time."""
        if is_delayed := reply_index > self.flushed_count and not self._is_closed:
            self._sent_callbacks[reply_index] = on_sent
        return is_delayed

    def can_send_at_once(self, byte_count: int) -> bool:
        """Return whether the kernel will take this request's reply even if nobody reads it."""
        if self._output or self._is_closed or self.get_reply_index() > self.flushed_count:
            return False
        (queued_bytes,) = struct.unpack("i", fcntl.ioctl(self.socket, termios.TIOCOUTQ, bytes(4)))
        # Up to half of the buffer is the kernel's own overhead.
        capacity_bytes = self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) // 2
        return bool(queued_bytes + byte_count <= capacity_bytes)

    def delay_swap_for(self, reply: Reply) -> None:
        """Keep the served version, which the complete `reply` names, until `reply` is sent."""
        self.has_unsent_version = True
        if self.replies and not self._is_closed:
            self._versioned_reply_ids.add(id(reply))
            self._pool.swap_delaying_connections.add(self)

    @_close_on_exception
    def flush(self) -> None:
        """Send the replies that are complete and not behind an incomplete one."""
        replies = self.replies
        contents = []
        for reply in replies:
            content = reply if isinstance(reply, bytes) else reply.content
            if content is None:
                break
            contents.append(content)
        if self._versioned_reply_ids:
            self._versioned_reply_ids.difference_update(map(id, replies[: len(contents)]))
            if not self._versioned_reply_ids:
                self._pool.swap_delaying_connections.discard(self)
        if self._sent_callbacks:
            self._report_sent_replies(len(contents))
        self.flushed_count += len(contents)
        del replies[: len(contents)]
        if self._is_closed:
            return
        is_finished = self._is_closing and not replies
        if contents:
            if is_finished:
                contents[-1] = mark_last_reply(contents[-1])
            self._send_plaintext(b"".join(contents))
        if is_finished:
            self._shut_down()

    def _report_sent_replies(self, reply_count: int) -> None:
        now_s = time.monotonic()
        for index in range(self.flushed_count, self.flushed_count + reply_count):
            if on_sent := self._sent_callbacks.pop(index, None):
                on_sent(now_s)
        if not self._sent_callbacks:
            self._sent_callbacks.clear()  # frees the table, which a long pipeline has grown

    def refuse(self, error: HttpError) -> None:
        """Answer with `error` after the pending replies, and end the connection."""
        self.replies.append(error.encode_reply())
        self._is_closing, self._is_refused, self.is_plain = True, True, False
        self._transfer_started_at_s = math.inf  # a pending reply may take longer than a transfer
        self._discard_input()
        self.flush()

    def release_input(self, error: HttpError) -> None:
        """Free memory by refusing an incomplete request with `error`."""
        self.refuse(error)

    def refuse_next_request(self, error: HttpError) -> None:
        """Announce the close with `error`, which also answers each request that is in flight.

        The first has that reply whenever it arrives. The others get theirs until `close`.
        """
        if self._is_closing or self._crossing_replies is not None:
            return
        reply = mark_last_reply(error.encode_reply())
        self._crossing_replies = itertools.chain([b""], itertools.repeat(reply))
        self._lingers_since_s, self.is_plain = time.monotonic(), False
        self.replies.append(reply)
        self.flush()

    def get_replies(self) -> Sequence[Reply]:
        """Return the unsent replies to complete requests, in order."""
        return self.replies[:-1] if self._is_refused else self.replies

    def is_scarce(self) -> bool:
        """Return whether half of the server's connections are in use."""
        return 2 * len(self._pool.connections) >= self._pool.settings.connection_count_max

    def get_idle_order(self) -> tuple[float, float]:
        """Sort connections that were never used first, and then the least recently used."""
        return self.read_at_s, self._accepted_at_s

    def close_if_idle(self, since_s: float) -> bool:
        """Return whether the connection has had no request since `since_s`, and so is closing.

        It lingers only if its client may pipeline, and a second call closes it at once.
        """
        if self.replies or self._output or self._is_paused or max(self.get_idle_order()) > since_s:
            return False
        with contextlib.suppress(OSError):
            if self.socket.recv(1, socket.MSG_PEEK):
                return False
        was_lingering = self._crossing_replies is not None
        if self._has_pipelined or self.read_at_s == -math.inf:
            self.refuse_next_request(_IDLE_REFUSAL)
        elif not (was_lingering or self._is_closing):
            self.refuse(_IDLE_REFUSAL)  # a client's pool reuses the connection until its FIN
        if was_lingering or self._is_closing:
            self.close()
        return True

    def check_timeouts(self, now_s: float) -> None:
        settings = self._pool.settings
        started_at_s = self._pool.blocked_connections.get(self, self._transfer_started_at_s)
        if now_s - self._lingers_since_s > _LINGER_MIN_S or self._pool.handshakes.has_waited_since(
            self, now_s - settings.transfer_timeout_s
        ):
            self.close()
        elif now_s - started_at_s > settings.transfer_timeout_s:
            if self._is_closing or self._output:
                self.close()
                return
            self.refuse(self._create_timeout_error())
        elif self._crossing_replies is None:
            self.close_if_idle(now_s - settings.idle_timeout_s)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = self._is_closing = self._is_paused = True
            self.is_plain = False
            self._pool.unsent_bytes -= len(self._output)
            self._output.clear()
            self._report_sent_replies(len(self.replies))
            self.replies.clear()
            self._discard_input()
            self._pool.remove_connection(self, self.socket.fileno())
            self.socket.close()

    def _create_timeout_error(self) -> HttpError:
        limit = f"transfer_timeout_s={self._pool.settings.transfer_timeout_s:g}"
        return HttpError(408, f"the request was incomplete after {limit}")

    def _call_handler(self, handler: Handler, body: Body, arrival_s: float, now_s: float) -> Reply:
        """If the request becomes a job, pause the connection until its end."""
        if self._crossing_replies is not None:
            return next(self._crossing_replies)
        try:
            result = handler(self, body, arrival_s, now_s)
        except Exception as error:
            return encode_exception(error)
        if type(result) is not Job:
            return result
        reply = self._pool.jobs.start_job(result, self._finish_job)
        self._is_paused = reply is None
        return _JOB_PLACEHOLDER if reply is None else reply

    def _finish_job(self, reply: Reply) -> None:
        if self._is_closed:
            return
        self.replies[self.replies.index(_JOB_PLACEHOLDER)] = reply
        self._is_closing |= not self._keeps_alive
        self._resume()

    def decrypt_input(self, data: bytes) -> bytes:
        """Return the plaintext. An error, or the end of the input, resets `is_plain`."""
        if (tls := self._tls) is None:
            return data
        was_in_handshake = bool(tls.handshake_bytes)
        try:
            plaintext = tls.decrypt(data)
        except ssl.SSLError:
            self._send_output(tls.take_output())
            self.close()
            return b""
        if was_in_handshake and not tls.handshake_bytes:
            self._transfer_started_at_s = math.inf
            self._account_input()
        if tls.has_input_ended:  # the next read ends the connection, after these requests
            self.is_plain = False
            self._pool.loop.rearm(self.socket.fileno())
        if handshake := tls.take_output():
            self._pool.waited_on_at_s = time.monotonic()
            self._send_output(handshake)
        return plaintext

    def _handle_requests(self, now_s: float) -> None:
        reader, replies, slice_end_s = self._reader, self.replies, now_s + _TIME_SLICE_S
        try:
            while not self._is_closing:
                if request := reader.read_request():
                    head, handler, body = request
                    is_last = not reader.buffer
                    self._transfer_started_at_s, self._keeps_alive = math.inf, head.keep_alive
                    if replies or not is_last:
                        self._has_pipelined = True
                    reply = self._call_handler(handler, body, self._arrivals_s[is_last], now_s)
                    replies.append(reply)
                    if reply is _JOB_PLACEHOLDER:
                        break
                    self._is_closing = not head.keep_alive
                    if is_last:
                        break
                elif not reader.has_unparsed_chunks:
                    self._wait_for_input(now_s)
                    break
                if (now_s := time.monotonic()) > slice_end_s:
                    self._is_paused = True
                    self._pool.loop.defer(self._resume)
                    break
            if len(replies) > _QUEUED_REPLY_COUNT_MAX and not self._is_paused:
                self._pool.refusal_counts["pipeline"] += 1
                raise HttpError(503, f"refused: pipeline (over {_QUEUED_REPLY_COUNT_MAX} replies)")
        except Exception as error:
            replies.append(encode_exception(error))
            self._is_closing = True
        if self._is_closing or (replies and isinstance(replies[0], bytes)):
            self.flush()
        if self._count_input_bytes() != self._buffered_bytes:
            self._account_input()
            self._pool.limit_buffered_bytes()

    def _wait_for_input(self, now_s: float) -> None:
        if self._reader.is_incomplete or self._count_input_bytes():
            self._transfer_started_at_s = min(self._transfer_started_at_s, now_s)
            self._pool.waited_on_at_s = now_s
        if self._reader.needs_continue:
            self._reader.needs_continue = False
            self.replies.append(CONTINUE_REPLY)

    @_close_on_exception
    def _resume(self) -> None:
        if self._output:
            self._resumes_after_output = True
            self.flush()
        elif not self._is_closed:
            self._is_paused = False
            self._pool.loop.rearm(self.socket.fileno())
            self._handle_requests(time.monotonic())
            self._defer_read()

    def _count_input_bytes(self) -> int:
        handshake_bytes = self._tls.handshake_bytes if self._tls and not self._is_closing else 0
        return self._reader.count_bytes() + handshake_bytes

    def _account_input(self) -> None:
        pool, byte_count = self._pool, self._count_input_bytes()
        pool.buffered_bytes += byte_count - self._buffered_bytes
        if byte_count <= self._buffered_bytes:
            pool.receiving_connections.pop(self, None)
        if byte_count:
            pool.receiving_connections[self] = None
        self._buffered_bytes = byte_count

    def _discard_input(self) -> None:
        self._reader = RequestReader(self._pool.heads)
        self._account_input()

    def _send_plaintext(self, data: bytes) -> None:
        if self._tls is not None:
            try:
                data = self._tls.encrypt(data)
            except ssl.SSLError:  # such as in the middle of a handshake message from the client
                self.close()
        self._send_output(data)

    def _send_output(self, data: bytes) -> None:
        """Send or queue `data`. No request is parsed while output is queued."""
        sent_bytes = 0 if self._output else self._write_socket(data)
        if sent_bytes < len(data) and not self._is_closed:
            self.is_plain = False
            self._output += memoryview(data)[sent_bytes:]
            self._pool.unsent_bytes += len(data) - sent_bytes
            self._pool.blocked_connections.setdefault(self, time.monotonic())
            self._pool.limit_unsent_bytes()
        elif not self._output:
            self.has_unsent_version = bool(self._versioned_reply_ids)

    def _write_socket(self, data: Body) -> int:
        """Return how many bytes the kernel took. An error closes the connection."""
        try:
            return self.socket.send(data)
        except BlockingIOError:
            return 0
        except OSError:
            self.close()
            return 0

    def _send_queued_output(self) -> bool:
        """Return whether the kernel has taken all of it."""
        sent_bytes = self._write_socket(self._output)
        del self._output[:sent_bytes]
        self._pool.unsent_bytes -= sent_bytes
        if self._output or self._is_closed:
            return False
        del self._pool.blocked_connections[self]
        self.has_unsent_version = bool(self._versioned_reply_ids)
        if self._transfer_started_at_s < math.inf:  # the rest of the request was not being read
            self._transfer_started_at_s = time.monotonic()
        self._pool.loop.rearm(self.socket.fileno())
        if self._resumes_after_output:
            self._resumes_after_output = False
            self._pool.loop.defer(self._resume)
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
                self.socket.shutdown(socket.SHUT_WR)


class ConnectionPool:
    """The open connections, and what they share."""

    def __init__(
        self,
        loop: EventLoop,
        clock: ArrivalClock,
        heads: HeadCache[Handler],
        jobs: JobRunner,
        settings: ServerSettings,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self.loop = loop
        self.clock = clock
        self.heads = heads
        self.jobs = jobs
        self.settings = settings
        self.tls_context = tls_context
        self.create_connection: Callable[[ConnectionPool, socket.socket], Connection] = Connection
        self.handshakes = HandshakeQueue(loop)
        self.connections: set[Connection] = set()
        self.connections_by_descriptor: dict[int, Connection] = {}
        # Those with output that the kernel has not taken, and since when, the oldest first.
        self.blocked_connections: dict[Connection, float] = {}
        # Those in which a reply that names the served version is behind an incomplete one.
        self.swap_delaying_connections: set[Connection] = set()
        # Those that buffer a part of a request, the oldest request first.
        self.receiving_connections: dict[Connection, None] = {}
        self._eviction_order: list[Connection] = []  # the next to be evicted is last
        self._sorted_at_s = -math.inf
        self._evicted_connections: dict[Connection, None] = {}  # not in `connections`; oldest first
        self._unchecked_connections: list[Connection] = []  # by the running `check_timeouts`
        self.buffered_bytes = self.unsent_bytes = 0
        self.refusal_counts: dict[str, int] = Counter()  # by reason
        self.on_late_refusal: Callable[[float], object] = lambda now_s: None
        # The last time at which a client could not continue until the server read or wrote.
        self.waited_on_at_s = -math.inf

    def has_blocked_version(self) -> bool:
        """Return whether a reply that names the served version waits for its client to read."""
        return any(connection.has_unsent_version for connection in self.blocked_connections)

    def close_blocked_versions(self) -> None:
        for connection in list(self.blocked_connections):
            if connection.has_unsent_version:
                connection.close()

    def limit_buffered_bytes(self) -> None:
        """Refuse the oldest incomplete requests, so that unfinished ones cannot keep others out."""
        while self.buffered_bytes > self.settings.buffered_bytes_max:
            limit = f"buffered_bytes_max={self.settings.buffered_bytes_max}"
            error = HttpError(503, f"refused: memory (incomplete requests exceed {limit})")
            self.refusal_counts["memory"] += 1
            next(iter(self.receiving_connections)).release_input(error)

    def limit_unsent_bytes(self) -> None:
        """Close the connections that have been blocked for longest. One reply may be larger."""
        blocked = self.blocked_connections
        while self.unsent_bytes > self.settings.buffered_bytes_max and len(blocked) > 1:
            next(iter(blocked)).close()

    def evict_connection(self) -> bool:
        """Close the connection that has been idle for longest. Return False if none is idle."""
        now_s = time.monotonic()
        if now_s - self._sorted_at_s > _EVICTION_IDLE_MIN_S:
            self._eviction_order = sorted(self.connections, key=Connection.get_idle_order)[::-1]
            self._sorted_at_s = now_s
        while self._eviction_order:
            connection, evicted = self._eviction_order.pop(), self._evicted_connections
            if connection not in self.connections:
                continue
            if connection.close_if_idle(now_s - _EVICTION_IDLE_MIN_S):
                if connection in self.connections:
                    self.connections.remove(connection)
                    evicted[connection] = None
                if len(evicted) > _EVICTED_CONNECTION_COUNT_MAX:
                    next(iter(evicted)).close()
                return True
        return False

    def check_timeouts(self, now_s: float) -> None:
        """Thousands may expire together, so the event loop continues this in time slices."""
        if not self._unchecked_connections:
            self._unchecked_connections = [*self.connections, *self._evicted_connections]
            self._check_connections(now_s)

    def _check_connections(self, now_s: float) -> None:
        slice_end_s = time.monotonic() + _TIME_SLICE_S
        while self._unchecked_connections:
            connection = self._unchecked_connections.pop()
            if connection in self.connections or connection in self._evicted_connections:
                connection.check_timeouts(now_s)
            if self._unchecked_connections and time.monotonic() > slice_end_s:
                self.loop.defer(functools.partial(self._check_connections, now_s))
                return

    def remove_connection(self, connection: Connection, descriptor: int) -> None:
        self.loop.unregister(descriptor)
        self.connections.discard(connection)
        self._evicted_connections.pop(connection, None)
        self.handshakes.remove_connection(connection)
        del self.connections_by_descriptor[descriptor]
        self.blocked_connections.pop(connection, None)
        self.swap_delaying_connections.discard(connection)

    def add_connection(self, client: socket.socket) -> Connection:
        client.setblocking(False)
        connection = self.create_connection(self, client)
        self.connections.add(connection)
        self.connections_by_descriptor[client.fileno()] = connection
        self.loop.register(client.fileno(), connection.handle_events)
        return connection
