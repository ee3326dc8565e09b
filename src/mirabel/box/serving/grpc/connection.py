"""HTTP/2 on a `Connection`, whose timestamped reads, TLS, backpressure and limits it inherits.

grpcio would own the socket, and so hide when a request arrived and when a reply left. See
journal/grpc.md.
"""

import functools
import math
import re
import socket
import time
from typing import cast

from mirabel.box.serving.connection import Connection, ConnectionPool
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.grpc import http2
from mirabel.box.serving.grpc.calls import Call, get_message_limits
from mirabel.box.serving.grpc.streams import ENCODINGS, STREAM_COUNT_MAX, Stream, StreamTable
from mirabel.box.serving.grpc.translation import ROUTES, STREAMING_METHOD
from mirabel.box.serving.http import HttpError

_PREFACE_START = http2.PREFACE[:4]
_METHODS = {f"/inference.GRPCInferenceService/{name}".encode(): name for name in ROUTES}
_CONTENT_TYPE = re.compile(rb"application/grpc($|[+;])", re.IGNORECASE)
_TIME_SLICE_S = 0.0005
_UNCOMPACTED_STREAM_COUNT = 16
_LIMIT_ERROR = HttpError(503, f"refused: connections (the limit is {STREAM_COUNT_MAX} streams)")


@functools.lru_cache(maxsize=32)
def _check_headers(headers: http2.Headers | None) -> HttpError | None:
    """Return the error that ends a stream with `headers`, if any."""
    if headers is None:
        return HttpError(413, "the metadata exceeds header_bytes_max")
    path, encoding = (item[:128].decode("latin-1") for item in (headers.path, headers.encoding))
    is_implied = not headers.content_type and headers.path in _METHODS
    if not (is_implied or _CONTENT_TYPE.match(headers.content_type)):
        return HttpError(415, "HTTP/2 carries only application/grpc; use HTTP/1.1 for other routes")
    if headers.method != b"POST":
        return HttpError(405, "a gRPC call's method must be POST")
    if headers.path not in _METHODS:
        return HttpError(501, f"unknown method {path!r}")
    if encoding and encoding not in ENCODINGS:
        return HttpError(501, f"grpc-encoding {encoding!r} is not one of {', '.join(ENCODINGS)}")
    return None


class NewConnection(Connection):
    """Becomes a `GrpcConnection` or a plain `Connection` at its first bytes."""

    def __init__(
        self,
        engine: InferenceEngine,
        stream_table: StreamTable,
        pool: ConnectionPool,
        client: socket.socket,
    ) -> None:
        super().__init__(pool, client)
        self._engine = engine
        self._stream_table = stream_table

    def refuse_next_request(self, error: HttpError) -> None:
        connection: Connection = self
        connection.__class__ = Connection  # the refusal is in HTTP/1.1
        connection.refuse_next_request(error)

    def _handle_requests(self, now_s: float) -> None:
        connection: Connection = self
        if self._reader.buffer.startswith(_PREFACE_START):
            connection.__class__ = GrpcConnection
            cast(GrpcConnection, self).start_session(now_s)
            return
        if not _PREFACE_START.startswith(self._reader.buffer):
            connection.__class__ = Connection
        Connection._handle_requests(self, now_s)


class GrpcConnection(Connection):
    _engine: InferenceEngine
    _stream_table: StreamTable

    def start_session(self, now_s: float) -> None:
        self.session = http2.Session(self._pool.settings.header_bytes_max)
        self._limits = get_message_limits(self._pool)
        self._streams: dict[int, Stream] = {}
        self.blocked_streams: dict[Stream, float] = {}  # since when, the oldest first
        self._receiving_streams: dict[Stream, float] = {}  # since when, the oldest first
        self._peak_stream_count = 0  # since the tables were last compacted
        self._unparsed_stream: Stream | None = None  # its input may hold a complete message
        self._stream_input_bytes = 0
        self.is_parsing = False
        self._error_code: int | None = http2.NO_ERROR  # None once GOAWAY has named it
        self._handle_requests(now_s)

    @property
    def is_plain(self) -> bool:
        """HTTP's common path must never read this socket."""
        return False

    @is_plain.setter
    def is_plain(self, value: bool) -> None:
        pass

    def flush(self) -> None:
        if self._is_closed:
            return
        streams = self._streams.values()
        is_finished = self._is_closing and not any(stream.pending_count for stream in streams)
        if is_finished and self._error_code is not None:
            for stream in list(self.blocked_streams):
                stream.abandon_output()
            self._discard_streams()
            self.session.send_goaway(self._error_code)
            self._error_code = None
        if self.session.output:
            data = bytes(self.session.output)
            self.session.output.clear()
            self._send_plaintext(data)
        if is_finished:
            self._shut_down()

    def refuse(self, error: HttpError) -> None:
        """End each incomplete call with `error`, and the connection after the pending replies."""
        for stream in list(self._streams.values()):
            self._end_input(stream, error)
        self._is_closing, self._transfer_started_at_s = True, math.inf
        self._discard_input()
        self.flush()

    def refuse_next_request(self, error: HttpError) -> None:
        """GOAWAY tells the client which calls to send again."""
        if not self._is_closing:
            self.refuse(error)

    def release_input(self, error: HttpError) -> None:
        """Other clients may share the connection, so only the oldest incomplete call ends."""
        stream = next((stream for stream in self._receiving_streams if stream.input), None)
        if stream is not None:
            self._end_incomplete_call(stream, error)
        elif self._is_paused and self._parse_step(time.monotonic()):  # the caller tries again
            self._account_input()
            self.flush()
        else:
            self.refuse(error)

    def close_if_idle(self, since_s: float) -> bool:
        if self.read_at_s > since_s or self.blocked_streams:
            return False
        is_busy = any(stream.pending_count for stream in self._streams.values())
        return not is_busy and super().close_if_idle(since_s)

    def check_timeouts(self, now_s: float) -> None:
        since_s = now_s - self._pool.settings.transfer_timeout_s
        for stream, blocked_at_s in list(self.blocked_streams.items()):
            if blocked_at_s < since_s:
                stream.close()
        if not self._output:  # or else the rest of a message is not being read
            for stream, started_at_s in list(self._receiving_streams.items()):
                if started_at_s < since_s:
                    self._end_incomplete_call(stream, self._create_timeout_error())
        if not self._is_closed:
            super().check_timeouts(now_s)

    def close(self) -> None:
        self._discard_streams()
        super().close()

    def remove_stream(self, stream: Stream) -> None:
        self._peak_stream_count = max(self._peak_stream_count, len(self._streams))
        self._streams.pop(stream.id, None)
        self._stream_table.pop(stream, None)
        self.session.remove_stream(stream.id)
        self._discard_stream_input(stream)
        if self._peak_stream_count > 4 * len(self._streams) + _UNCOMPACTED_STREAM_COUNT:
            self._compact_tables()

    def open_stream(self, stream_id: int, headers: http2.Headers | None) -> None:
        stream = Stream(
            self._pool, self, stream_id, _METHODS.get(headers.path, "") if headers else ""
        )
        if (error := _check_headers(headers)) is None and not self._stream_table.reserve_entry():
            self._pool.refusal_counts["connections"] += 1
            error = _LIMIT_ERROR
        if self._is_closed:  # by a failed write of the evicted stream's status
            return
        self._streams[stream_id], self._stream_table[stream] = stream, None
        if error is not None:
            stream.end_input(error)
        elif stream.method != STREAMING_METHOD:
            self._receiving_streams[stream] = self.read_at_s

    def receive_data(self, stream_id: int, data: bytearray, is_last: bool) -> None:
        if stream := self._streams.get(stream_id):
            stream.has_input_ended |= is_last
            if stream.accepts_messages:
                if stream.input:
                    stream.input += data
                else:
                    stream.input = data
                self._stream_input_bytes += len(data)
                self._unparsed_stream = stream

    def resume_stream(self, stream_id: int) -> None:
        if (stream := self._streams.get(stream_id)) and stream in self.blocked_streams:
            stream.send_output()

    def cancel_stream(self, stream_id: int) -> None:
        if stream := self._streams.get(stream_id):
            stream.discard()

    def _handle_requests(self, now_s: float) -> None:
        # The kernel stamps only the newest bytes of a read, so a shared connection is read at once.
        self._pool.waited_on_at_s, slice_end_s = now_s, now_s + _TIME_SLICE_S
        self.is_parsing = True
        while self._parse_step(now_s):
            has_input = self._reader.buffer or self._unparsed_stream
            if has_input and time.monotonic() > slice_end_s:
                self._is_paused = True
                self._pool.loop.defer(self._resume)
                break
        self.is_parsing = False
        self.flush()
        if self._count_input_bytes() != self._buffered_bytes:
            self._account_input()
            self._pool.limit_buffered_bytes()

    def _parse_step(self, now_s: float) -> bool:
        """Handle one frame, or the data of the last. Return False if there was neither."""
        if self._is_closing:
            return False
        try:
            if self._unparsed_stream is None:
                return self._read_frame(now_s)
            self._start_call(now_s)
        except http2.ProtocolError:
            self._error_code = http2.PROTOCOL_ERROR
            self.refuse(HttpError(400, "malformed HTTP/2 frame"))
        return True

    def _read_frame(self, now_s: float) -> bool:
        """Return whether there was a complete frame."""
        is_complete = self.session.read_frame(self._reader.buffer, self)
        if self.session.count_buffered_bytes() or (self._reader.buffer and not is_complete):
            self._transfer_started_at_s = min(self._transfer_started_at_s, now_s)
        elif not self._is_closing:
            self._transfer_started_at_s = math.inf
        return is_complete

    def _start_call(self, now_s: float) -> None:
        """Handle the next message of `_unparsed_stream`, if that is complete."""
        stream, self._unparsed_stream = self._unparsed_stream, None
        if stream is None or not stream.accepts_messages:
            return
        self._stream_input_bytes -= len(stream.input)
        try:
            message = stream.take_message(self._limits)
        except HttpError as error:
            stream.input.clear()
            self._end_input(stream, error)
            return
        self._stream_input_bytes += len(stream.input)
        if message is None:
            if stream.has_input_ended:
                self._end_input(stream)
            elif stream.input:
                self._receiving_streams.setdefault(stream, now_s)
            return
        self._receiving_streams.pop(stream, None)
        if stream.accepts_messages:
            self._unparsed_stream = stream
            self._stream_table.move_to_end(stream)
        arrival_s = self._arrivals_s[not (self._reader.buffer or stream.input)]
        Call(self._pool, self._engine, stream, arrival_s).start(*message)

    def _compact_tables(self) -> None:
        """A `dict` keeps the memory of its largest size, which no total limit would count."""
        self._streams, self._peak_stream_count = dict(self._streams), 0
        self._receiving_streams = dict(self._receiving_streams)
        self.blocked_streams = dict(self.blocked_streams)
        self.session.compact_streams()

    def _end_incomplete_call(self, stream: Stream, error: HttpError) -> None:
        self._end_input(stream, error)
        self._account_input()
        self.flush()

    def _end_input(self, stream: Stream, error: HttpError | None = None) -> None:
        self._discard_stream_input(stream)
        stream.end_input(error)

    def _discard_stream_input(self, stream: Stream) -> None:
        self._receiving_streams.pop(stream, None)
        self._stream_input_bytes -= len(stream.input)
        stream.input.clear()

    def _discard_streams(self) -> None:
        self._unparsed_stream = None
        for stream in list(self._streams.values()):
            stream.discard()

    def _count_input_bytes(self) -> int:
        header_bytes = 0 if self._is_closing else self.session.count_buffered_bytes()
        return len(self._reader.buffer) + self._stream_input_bytes + header_bytes
