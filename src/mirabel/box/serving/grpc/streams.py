"""One HTTP/2 stream: gRPC's message framing, flow control and status."""

import functools
import logging
import time
from collections import OrderedDict
from typing import Protocol, cast
from urllib.parse import quote

from mirabel.box.serving.connection import Connection, ConnectionPool
from mirabel.box.serving.grpc import http2
from mirabel.box.serving.grpc.messages import NAME_PREFIX_BYTES
from mirabel.box.serving.grpc.translation import STREAMING_METHOD, translate_reply
from mirabel.box.serving.http import HttpError, RequestHead

logger = logging.getLogger(__name__)

STREAM_COUNT_MAX = 16_384  # of all connections; each takes about 0.6 kB
ENCODINGS = ("identity", "deflate", "gzip")

_EVICTION_ATTEMPT_COUNT = 8
_EVICTION_ERROR = HttpError(503, "refused: connections (the box has closed this idle stream)")
_UNREAD_ERROR = HttpError(503, "the connection has ended before the client read this response")
# A client that does not speak gRPC ignores `grpc-status`, so these are sent as the HTTP status.
_NOT_GRPC_STATUSES = (405, 415)
_PREFIX_BYTES = 5  # a message's compression flag and length
_HEADERS = {":status": "200", "content-type": "application/grpc"}
_HEADER_BLOCK = http2.encode_headers(_HEADERS)
_STATUS_CODES = {200: 0, 400: 3, 404: 5, 408: 4, 413: 8, 501: 12, 503: 14, 504: 4}  # by HTTP status
_INTERNAL_STATUS_CODE = 13
_ERROR_LENGTH_MAX = 512  # clients refuse trailers above 8 KiB


class Transport(Protocol):
    session: http2.Session
    has_unsent_version: bool
    is_parsing: bool  # it flushes afterwards
    blocked_streams: dict["Stream", float]  # since when

    def remove_stream(self, stream: "Stream") -> None: ...

    def can_send_at_once(self, byte_count: int) -> bool: ...

    def flush(self) -> None: ...

    def close(self) -> None: ...


class Stream:
    """While flow control holds back its output, it is one of the pool's blocked connections.

    As an unread HTTP reply does, it then counts against `buffered_bytes_max`, and delays a swap
    if that output names a version.
    """

    def __init__(self, pool: ConnectionPool, transport: Transport, id: int, method: str) -> None:
        self.id = id
        self.method = method
        self.input = bytearray()
        self.pending_count = 0  # of the messages that await their reply
        self.has_input_ended = False
        self.accepts_messages = True
        self._pool = pool
        self._transport = transport
        self._output = bytearray()
        self._versioned_bytes = 0  # of `_output`, to the end of the last response with a version
        self._skipped_bytes = 0  # the rest of an oversized message
        self._error = (200, "")  # its HTTP status and message
        self._has_sent_headers = self._is_removed = False

    @property
    def has_unsent_version(self) -> bool:
        return self._versioned_bytes > 0

    @property
    def is_idle(self) -> bool:
        is_busy = self.pending_count or self.input or self._output or self._skipped_bytes
        return self.method == STREAMING_METHOD and not is_busy

    def take_message(self, limits: RequestHead) -> tuple[bytearray, bool, HttpError | None] | None:
        """Return the arguments of `Call.start` for the next message. May raise `HttpError`."""
        if self._skipped_bytes:
            skipped_bytes = min(self._skipped_bytes, len(self.input))
            del self.input[:skipped_bytes]
            self._skipped_bytes -= skipped_bytes
        if len(self.input) >= _PREFIX_BYTES:
            byte_count = taken_bytes = int.from_bytes(self.input[1:_PREFIX_BYTES])
            refusal = None
            try:
                limits.check_body_size(byte_count)
            except HttpError as error:
                if self.method != STREAMING_METHOD:
                    raise
                refusal = error.with_traceback(None)  # which would make a cycle with this frame
                taken_bytes = min(byte_count, NAME_PREFIX_BYTES)
            if len(self.input) >= (end := _PREFIX_BYTES + taken_bytes):
                message = self.input[_PREFIX_BYTES:end], bool(self.input[0]), refusal
                del self.input[:end]
                self._skipped_bytes = byte_count - taken_bytes
                self.pending_count += 1
                self.accepts_messages = self.method == STREAMING_METHOD
                return message
        if self.has_input_ended and (self.input or self.method != STREAMING_METHOD):
            raise HttpError(400, "the stream has ended without a complete message")
        return None

    def end_input(self, error: HttpError | None = None) -> None:
        """Finish after the pending replies. `error` is the status, unless the call is complete."""
        if error is not None and self.accepts_messages:
            self._set_error(error)
        self.accepts_messages = False
        self.send_output()

    def can_send_at_once(self, byte_count: int) -> bool:
        if self._is_removed or self._output:
            return False
        byte_count *= self.pending_count  # the admitted calls' responses come first
        window_bytes = self._transport.session.get_send_window(self.id)
        return byte_count <= window_bytes and self._transport.can_send_at_once(byte_count)

    def send_reply(self, request_id: str, reply: bytes, has_version: bool) -> None:
        """Queue the response for the HTTP `reply`. The engine calls this, so it must not raise."""
        if self._is_removed:
            return
        if len(self._output) > self._pool.settings.buffered_bytes_max:
            self.close()  # the pool's limit spares the last blocked stream
            return
        self.pending_count -= 1
        try:
            try:
                message = translate_reply(self.method, request_id, reply)
                self._output += b"\0%b%b" % (len(message).to_bytes(4), message)
                self._pool.unsent_bytes += _PREFIX_BYTES + len(message)
                if has_version:
                    self._versioned_bytes = len(self._output)
            except HttpError as error:
                self._set_error(error)
            self.send_output()
        except Exception:
            logger.exception("connection_failed")
            self._transport.close()

    def flush(self) -> None:
        if not self._transport.is_parsing:
            self._transport.flush()

    def send_output(self) -> None:
        """Give the session what flow control allows, and the status after the last response."""
        if self._is_removed:
            return
        session, output = self._transport.session, self._output
        if output and not self._has_sent_headers:
            session.send_headers(self.id, _HEADER_BLOCK)
            self._has_sent_headers = True
        if output and (sent_bytes := session.send_data(self.id, output)):
            del output[:sent_bytes]
            self._pool.unsent_bytes -= sent_bytes
            if self._versioned_bytes:
                self._versioned_bytes = max(0, self._versioned_bytes - sent_bytes)
                self._transport.has_unsent_version = True
        self._record_blocking()
        if not (output or self.pending_count or self.accepts_messages or self._is_removed):
            trailers = _encode_trailers(*self._error, self._has_sent_headers)
            session.send_headers(self.id, trailers, is_last=True)
            if not self.has_input_ended:
                session.reset_stream(self.id, http2.NO_ERROR)
            self.discard()

    def evict(self) -> None:
        self.end_input(_EVICTION_ERROR)
        self._transport.flush()

    def abandon_output(self) -> None:
        """End the call with a status, which flow control does not hold, as its connection ends."""
        self._pool.unsent_bytes -= len(self._output)
        self._output.clear()
        self._set_error(_UNREAD_ERROR)
        self.end_input()

    def close(self) -> None:
        """Cancel the call, whose client does not read its responses."""
        self._transport.session.reset_stream(self.id, http2.CANCEL)
        self.discard()
        self._transport.flush()

    def discard(self) -> None:
        self._is_removed, self.accepts_messages = True, False
        self._pool.unsent_bytes -= len(self._output)
        self._output.clear()
        self._versioned_bytes = 0
        self._record_blocking()
        self._transport.remove_stream(self)

    def _record_blocking(self) -> None:
        blocked, key = self._pool.blocked_connections, cast(Connection, self)
        if self._output:
            self._transport.blocked_streams[self] = blocked.setdefault(key, time.monotonic())
            self._pool.limit_unsent_bytes()
        elif blocked.pop(key, None):
            del self._transport.blocked_streams[self]

    def _set_error(self, error: HttpError) -> None:
        self._error = error.status, str(error)[:_ERROR_LENGTH_MAX]


class StreamTable(OrderedDict[Stream, None]):
    """The streams of all connections, the least recently used first."""

    def reserve_entry(self) -> bool:
        """Return whether one more fits. At the limit, an idle stream gives way to it."""
        for _ in range(_EVICTION_ATTEMPT_COUNT):
            if len(self) < STREAM_COUNT_MAX:
                return True
            if (stream := next(iter(self))).is_idle:
                stream.evict()
            else:
                self.move_to_end(stream)
        return len(self) < STREAM_COUNT_MAX


@functools.lru_cache(maxsize=32)
def _encode_trailers(http_status: int, message: str, has_sent_headers: bool) -> bytes:
    trailers = {"grpc-status": str(_STATUS_CODES.get(http_status, _INTERNAL_STATUS_CODE))}
    if message:
        trailers["grpc-message"] = quote(message, safe=" '(),:;=[]")
    if has_sent_headers:
        return http2.encode_headers(trailers)
    headers = dict(_HEADERS)
    if http_status in _NOT_GRPC_STATUSES:
        headers[":status"] = str(http_status)
    elif http_status == 501:
        headers["grpc-accept-encoding"] = ",".join(ENCODINGS)
    return http2.encode_headers(headers | trailers)
