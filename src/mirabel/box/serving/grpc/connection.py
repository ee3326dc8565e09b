"""HTTP/2 on a `Connection`, whose timestamped reads, TLS, backpressure and limits it inherits.

grpcio would own the socket, and so hide when a request arrived and when a reply left. See
journal/grpc.md.
"""

import math
import socket
import time
from typing import cast

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import ProtocolError
from h2.settings import SettingCodes, Settings

from mirabel.box.serving.connection import Connection, ConnectionPool
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.grpc.calls import Call, get_message_limits
from mirabel.box.serving.grpc.streams import Stream
from mirabel.box.serving.grpc.translation import ROUTES, STREAMING_METHOD
from mirabel.box.serving.http import HttpError

_PREFACE_START, _PREFACE_BYTES = b"PRI ", 24
_FRAME_HEADER_BYTES = 9
_METHODS = {f"/inference.GRPCInferenceService/{name}".encode(): name for name in ROUTES}
_TIME_SLICE_S = 0.0005
# A request that flow control or the stream limit kept in the client would look young when it is
# already late, so both are far above what a box can answer within a deadline.
_WINDOW_BYTES, _STREAM_COUNT_MAX = 1 << 30, 8192
_FRAME_BYTES_MAX = 16 << 10
_CONFIGURATION = H2Configuration(
    client_side=False,
    validate_outbound_headers=False,
    normalize_outbound_headers=False,
    validate_inbound_headers=False,
    normalize_inbound_headers=False,
)


class _Session(H2Connection):
    MAX_CLOSED_STREAMS = 1024  # the default would keep 7 MB for each camera


class NewConnection(Connection):
    """Becomes a `GrpcConnection` or a plain `Connection` at its first bytes."""

    def __init__(self, engine: InferenceEngine, pool: ConnectionPool, client: socket.socket):
        super().__init__(pool, client)
        self._engine = engine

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
    session: H2Connection

    def start_session(self, now_s: float) -> None:
        self.session = session = _Session(_CONFIGURATION)
        settings = {
            SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW_BYTES,
            SettingCodes.MAX_CONCURRENT_STREAMS: _STREAM_COUNT_MAX,
            SettingCodes.MAX_FRAME_SIZE: _FRAME_BYTES_MAX,
            SettingCodes.MAX_HEADER_LIST_SIZE: self._pool.settings.header_bytes_max,
        }
        session.local_settings = Settings(client=False, initial_values=settings)
        session.max_inbound_frame_size = _FRAME_BYTES_MAX
        session.decoder.max_header_list_size = self._pool.settings.header_bytes_max
        session.initiate_connection()
        session.increment_flow_control_window(_WINDOW_BYTES)
        self._limits = get_message_limits(self._pool)
        self._streams: dict[int, Stream] = {}
        self._receiving_streams: dict[Stream, float] = {}  # since when, the oldest first
        self._unparsed_stream: Stream | None = None  # its input may hold a complete message
        self._stream_input_bytes = 0
        self._has_preface = self._has_ended_session = False
        self._frame_started_at_s = math.inf  # of the incomplete frame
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
        if is_finished and not self._has_ended_session:
            self._has_ended_session = True
            self._discard_streams()
            self.session.close_connection()
        if (data := self.session.data_to_send()) and not self._is_shut_down:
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

    def close_if_idle(self, since_s: float) -> bool:
        is_busy = any(s.pending_count or s.blocked_at_s < math.inf for s in self._streams.values())
        return not is_busy and super().close_if_idle(since_s)

    def check_timeouts(self, now_s: float) -> None:
        for stream in list(self._streams.values()):
            if now_s - stream.blocked_at_s > self._pool.settings.transfer_timeout_s:
                stream.close()
        if not self._is_closed:
            super().check_timeouts(now_s)

    def close(self) -> None:
        if not self._is_closed:
            self._discard_streams()
            super().close()
            # A session refers to itself, and the server never runs a full collection.
            self._pool.loop.defer(vars(self.session).clear)

    def remove_stream(self, stream: Stream) -> None:
        self._streams.pop(stream.id, None)
        self._discard_stream_input(stream)

    def _handle_requests(self, now_s: float) -> None:
        # The kernel stamps only the newest bytes of a read, so a shared connection is read at once.
        self._pool.waited_on_at_s, slice_end_s = now_s, now_s + _TIME_SLICE_S
        try:
            while not self._is_closing and (self._start_call(now_s) or self._read_frame(now_s)):
                has_input = self._reader.buffer or self._unparsed_stream
                if has_input and time.monotonic() > slice_end_s:
                    self._is_paused = True
                    self._pool.loop.defer(self._resume)
                    break
        except ProtocolError:  # `flush` sends the GOAWAY frame
            self._discard_streams()
            self._is_closing = True
        if not self._is_closing:
            started_at_s = next(iter(self._receiving_streams.values()), math.inf)
            self._transfer_started_at_s = min(started_at_s, self._frame_started_at_s)
        self.flush()
        if self._count_input_bytes() != self._buffered_bytes:
            self._account_input()
            self._pool.limit_buffered_bytes()

    def _read_frame(self, now_s: float) -> bool:
        """Return whether there was a complete frame. One at a time keeps the time slice short."""
        buffer, byte_count = self._reader.buffer, _PREFACE_BYTES
        if self._has_preface:
            byte_count = _FRAME_HEADER_BYTES + int.from_bytes(buffer[:3])
        if byte_count > _FRAME_HEADER_BYTES + _FRAME_BYTES_MAX:
            raise ProtocolError
        if len(buffer) < byte_count:
            if buffer:
                self._frame_started_at_s = min(self._frame_started_at_s, now_s)
            return False
        frame, self._has_preface, self._frame_started_at_s = buffer[:byte_count], True, math.inf
        del buffer[:byte_count]
        for event in self.session.receive_data(frame):
            self._handle_event(event, now_s)
        return True

    def _handle_event(self, event: events.Event, now_s: float) -> None:
        stream = self._streams.get(getattr(event, "stream_id", 0))
        if isinstance(event, events.DataReceived):
            self.session.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            if stream and stream.accepts_messages:
                stream.input += event.data
                self._stream_input_bytes += len(event.data)
                self._unparsed_stream = stream
        elif isinstance(event, events.RequestReceived):
            self._open_stream(event, now_s)
        elif isinstance(event, events.StreamEnded) and stream:
            stream.has_input_ended, self._unparsed_stream = True, stream
        elif isinstance(event, events.StreamReset) and stream:
            stream.discard()
        elif isinstance(event, events.WindowUpdated | events.RemoteSettingsChanged):
            for candidate in [stream] if stream else list(self._streams.values()):
                if candidate.blocked_at_s < math.inf:
                    candidate.send_output()
        elif isinstance(event, events.ConnectionTerminated):
            self.close()

    def _open_stream(self, event: events.RequestReceived, now_s: float) -> None:
        path = dict(event.headers).get(b":path", b"")
        stream = Stream(self._pool, self, event.stream_id, _METHODS.get(path, ""))
        stream.has_input_ended = event.stream_ended is not None
        self._streams[stream.id] = stream
        if not stream.method:
            stream.end_input(HttpError(501, f"unknown method {path[:128].decode('latin-1')!r}"))
        elif stream.method != STREAMING_METHOD:
            self._receiving_streams[stream] = now_s

    def _start_call(self, now_s: float) -> bool:
        """Return whether there was a complete message."""
        stream, self._unparsed_stream = self._unparsed_stream, None
        if stream is None or not stream.accepts_messages:
            return False
        input_bytes = len(stream.input)
        try:
            message = stream.take_message(self._limits)
        except HttpError as error:
            self._end_input(stream, error)
            return False
        if message is None:
            if stream.has_input_ended:
                self._end_input(stream)
            elif stream.input:
                self._receiving_streams.setdefault(stream, now_s)
            return False
        self._stream_input_bytes -= input_bytes - len(stream.input)
        self._receiving_streams.pop(stream, None)
        if stream.accepts_messages:
            self._unparsed_stream = stream
        arrival_s = self._arrivals_s[not (self._reader.buffer or stream.input)]
        Call(self._pool, self._engine, stream, arrival_s).start(*message)
        return True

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
        return len(self._reader.buffer) + self._stream_input_bytes
