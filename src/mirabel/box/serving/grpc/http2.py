"""The server's side of HTTP/2 framing (RFC 9113), with no socket. hpack decodes the headers.

The h2 library took two thirds of a request's time, and an overloaded box fell behind on its
refusals. See journal/grpc.md.
"""

import struct
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import hpack
from hpack.hpack import decode_integer

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
NO_ERROR, PROTOCOL_ERROR, REFUSED_STREAM, CANCEL = 0, 1, 7, 8

_DATA, _HEADERS, _RST_STREAM, _SETTINGS = 0, 1, 3, 4
_PING, _GOAWAY, _WINDOW_UPDATE, _CONTINUATION = 6, 7, 8, 9
_PAYLOAD_BYTES = {_RST_STREAM: 4, _PING: 8, _WINDOW_UPDATE: 4}
_END_STREAM, _ACK, _END_HEADERS, _PADDED, _PRIORITY = 1, 1, 4, 8, 32
_MAX_CONCURRENT_STREAMS, _INITIAL_WINDOW_SIZE, _MAX_FRAME_SIZE, _MAX_HEADER_LIST_SIZE = 3, 4, 5, 6
_FRAME_HEADER, _SETTING = struct.Struct(">IBI"), struct.Struct(">HI")  # length and type share 4 B
_31_BITS = (1 << 31) - 1
_DEFAULT_WINDOW_BYTES, _DEFAULT_FRAME_BYTES = 65_535, 16_384

# A request that flow control or the stream limit kept in the client would look young when it is
# already late, so both are far above what a box can answer within a deadline.
_WINDOW_BYTES, _STREAM_COUNT_MAX = 1 << 30, 8192
_FRAME_BYTES_MAX = 1 << 20
_CACHED_BLOCK_COUNT_MAX = 16
# A header block of up to this size, and this many fields, ends at most its own stream.
_BLOCK_BYTES_MAX, _FIELD_COUNT_MAX = 1 << 20, 4096
_FIELD_OVERHEAD_BYTES, _TABLE_BYTES = 32, 4096
# A Huffman code has up to 30 bits, so a longer field exceeds the dynamic table, and empties it.
_INDEXED_FIELD_BYTES_MAX = 4 * _TABLE_BYTES
_EMPTYING_FIELD = hpack.Encoder().encode([("x", "x" * _TABLE_BYTES)], huffman=False)


class ProtocolError(Exception):
    """The client has broken the framing, which ends the connection."""


class Headers(NamedTuple):
    path: bytes
    method: bytes
    content_type: bytes
    encoding: bytes


_HEADER_NAMES = (b":path", b":method", b"content-type", b"grpc-encoding")


class Listener(Protocol):
    def open_stream(self, stream_id: int, headers: Headers | None) -> None:
        """`headers` is None if they exceed the limit."""

    def receive_data(self, stream_id: int, data: bytearray, is_last: bool) -> None: ...

    def resume_stream(self, stream_id: int) -> None:
        """Flow control may now allow more output."""

    def cancel_stream(self, stream_id: int) -> None: ...


@dataclass(slots=True)
class _Windows:
    send_bytes: int
    received_bytes: int = 0  # since the last WINDOW_UPDATE


def encode_headers(headers: dict[str, str]) -> bytes:
    """Return a block that is valid on any connection, since it uses no dynamic table."""
    encoder = hpack.Encoder()
    encoder.header_table_size = 0
    return encoder.encode([hpack.NeverIndexedHeaderTuple(*item) for item in headers.items()], False)


def _extract_table_changes(block: bytes) -> bytes:
    """Return a block that changes the dynamic table as `block` does, without decoding strings."""
    view, end = memoryview(block), 0
    parts: list[bytes] = []
    for _ in range(_FIELD_COUNT_MAX):
        if (start := end) >= len(block):
            return b"".join(parts)
        first = block[start]  # its leading zeros select the representation: RFC 7541, section 6
        prefix_bits = max(first.bit_length() - 1, 4)
        index, byte_count = decode_integer(view[start:], prefix_bits)
        end += byte_count
        for _ in range(0 if prefix_bits in (5, 7) else 1 if index else 2):
            end += sum(decode_integer(view[end:], 7))
        if prefix_bits in (5, 6):
            is_long = end - start > _INDEXED_FIELD_BYTES_MAX
            parts.append(_EMPTYING_FIELD if is_long else block[start:end])
    raise ProtocolError("too many header fields")


class Session:
    def __init__(self, header_bytes_max: int) -> None:
        self.output = bytearray()  # the caller sends and clears it
        self._header_bytes_max = header_bytes_max
        self._decoder = hpack.Decoder(header_bytes_max + _FIELD_OVERHEAD_BYTES * _FIELD_COUNT_MAX)
        self._headers: dict[bytes, Headers] = {}  # by block, while the dynamic table is the same
        self._incomplete_headers: tuple[int, int, bytearray] | None = None  # stream, flags, block
        self._windows = _Windows(_DEFAULT_WINDOW_BYTES)
        self._streams: dict[int, _Windows] = {}
        self._initial_window_bytes = _DEFAULT_WINDOW_BYTES
        self._last_stream_id = 0
        self._has_preface = False
        settings = {
            _MAX_CONCURRENT_STREAMS: _STREAM_COUNT_MAX,
            _INITIAL_WINDOW_SIZE: _WINDOW_BYTES,
            _MAX_FRAME_SIZE: _FRAME_BYTES_MAX,
            _MAX_HEADER_LIST_SIZE: header_bytes_max,
        }
        self._send_frame(_SETTINGS, 0, 0, b"".join(_SETTING.pack(*s) for s in settings.items()))
        self._send_frame(_WINDOW_UPDATE, 0, 0, _WINDOW_BYTES.to_bytes(4))

    def count_buffered_bytes(self) -> int:
        """Return the size of the header block that awaits a CONTINUATION, with a frame header."""
        incomplete = self._incomplete_headers
        return 0 if incomplete is None else _FRAME_HEADER.size + len(incomplete[2])

    def get_send_window(self, stream_id: int) -> int:
        return min(self._windows.send_bytes, self._streams[stream_id].send_bytes)

    def send_headers(self, stream_id: int, block: bytes, is_last: bool = False) -> None:
        self._send_frame(_HEADERS, _END_HEADERS | is_last, stream_id, block)

    def send_data(self, stream_id: int, data: bytearray) -> int:
        """Return how many bytes flow control has allowed."""
        byte_count = max(0, min(len(data), self.get_send_window(stream_id)))
        for start in range(0, byte_count, _DEFAULT_FRAME_BYTES):
            end = min(start + _DEFAULT_FRAME_BYTES, byte_count)
            self._send_frame(_DATA, 0, stream_id, data[start:end])
        self._windows.send_bytes -= byte_count
        self._streams[stream_id].send_bytes -= byte_count
        return byte_count

    def reset_stream(self, stream_id: int, error_code: int) -> None:
        self._send_frame(_RST_STREAM, 0, stream_id, error_code.to_bytes(4))

    def remove_stream(self, stream_id: int) -> None:
        """Ignore its further frames."""
        self._streams.pop(stream_id, None)

    def compact_streams(self) -> None:
        """Free the memory of the removed streams' entries."""
        self._streams = dict(self._streams)

    def send_goaway(self, error_code: int) -> None:
        self._send_frame(_GOAWAY, 0, 0, self._last_stream_id.to_bytes(4) + error_code.to_bytes(4))

    def read_frame(self, buffer: bytearray, listener: Listener) -> bool:
        """Remove and handle the first frame of `buffer`. Return False if it is incomplete."""
        if not self._has_preface:
            if not PREFACE.startswith(buffer[: len(PREFACE)]):
                raise ProtocolError("invalid preface")
            self._has_preface = len(buffer) >= len(PREFACE)
            del buffer[: len(PREFACE) * self._has_preface]
            return self._has_preface
        if len(buffer) < _FRAME_HEADER.size:
            return False
        length_and_type, flags, stream_id = _FRAME_HEADER.unpack_from(buffer)
        (length, frame_type), stream_id = divmod(length_and_type, 256), stream_id & _31_BITS
        if length > (_DEFAULT_FRAME_BYTES if frame_type == _SETTINGS else _FRAME_BYTES_MAX):
            raise ProtocolError("frame too large")
        if len(buffer) < (end := _FRAME_HEADER.size + length):
            return False
        payload = buffer[_FRAME_HEADER.size : end]
        del buffer[:end]
        if (frame_type == _CONTINUATION) != (self._incomplete_headers is not None):
            raise ProtocolError("interrupted header block")
        if frame_type in (_DATA, _HEADERS) and flags & _PADDED:
            if not payload or payload[0] >= length:
                raise ProtocolError("invalid padding")
            payload = payload[1 : length - payload[0]]
        if frame_type == _DATA:
            self._count_received_bytes(stream_id, length)
            listener.receive_data(stream_id, payload, bool(flags & _END_STREAM))
        elif frame_type in (_HEADERS, _CONTINUATION):
            self._read_headers(stream_id, flags, payload, listener)
        elif length != _PAYLOAD_BYTES.get(frame_type, length):
            raise ProtocolError("invalid frame size")
        elif frame_type == _WINDOW_UPDATE:
            self._widen_window(stream_id, int.from_bytes(payload) & _31_BITS, listener)
        elif frame_type == _PING and not flags & _ACK:
            self._send_frame(_PING, _ACK, 0, payload)
        elif frame_type == _RST_STREAM:
            listener.cancel_stream(stream_id)
        elif frame_type == _SETTINGS and not flags & _ACK:
            self._apply_settings(payload, listener)
        return True

    def _read_headers(
        self, stream_id: int, flags: int, part: bytearray, listener: Listener
    ) -> None:
        if self._incomplete_headers is None:
            self._incomplete_headers = stream_id, flags, part[5:] if flags & _PRIORITY else part
        else:
            self._incomplete_headers[2].extend(part)
        first_id, first_flags, block = self._incomplete_headers
        is_valid_id = stream_id == first_id and stream_id % 2
        if not is_valid_id or len(block) > _BLOCK_BYTES_MAX + self._header_bytes_max:
            raise ProtocolError("invalid header block")
        if not flags & _END_HEADERS:
            return
        self._incomplete_headers, headers = None, self._decode_headers(bytes(block))
        if stream_id > self._last_stream_id:  # or else these are trailers
            self._last_stream_id = stream_id
            if len(self._streams) >= _STREAM_COUNT_MAX:
                self.reset_stream(stream_id, REFUSED_STREAM)
                return
            self._streams[stream_id] = _Windows(self._initial_window_bytes)
            listener.open_stream(stream_id, headers)
        if first_flags & _END_STREAM:
            listener.receive_data(stream_id, bytearray(), True)

    def _decode_headers(self, block: bytes) -> Headers | None:
        if (headers := self._headers.get(block)) is None:
            try:
                headers = self._decode_block(block)
            except hpack.HPACKError:
                raise ProtocolError("invalid HPACK") from None
            # A block of one-byte indices, as a client's repeated call has, changes no table.
            is_indexed = headers and block and min(block) > 0x80 and max(block) < 0xFF
            if not is_indexed or len(self._headers) >= _CACHED_BLOCK_COUNT_MAX:
                self._headers.clear()
            if is_indexed and headers:
                self._headers[block] = headers
        return headers

    def _decode_block(self, block: bytes) -> Headers | None:
        if len(block) > self._header_bytes_max:  # the other streams still need the table
            changes = _extract_table_changes(block)
            if len(changes) > self._header_bytes_max + 2 * _INDEXED_FIELD_BYTES_MAX:
                raise ProtocolError("too many changes of the header table")
            self._decoder.decode(changes, raw=True)
            return None
        fields = list(self._decoder.decode(block, raw=True))
        byte_count = sum([len(name) + len(value) + _FIELD_OVERHEAD_BYTES for name, value in fields])
        if byte_count > self._header_bytes_max:
            return None
        values = dict(fields)
        path, method, content_type, encoding = (values.get(name, b"") for name in _HEADER_NAMES)
        return Headers(path, method, content_type, encoding)

    def _count_received_bytes(self, stream_id: int, byte_count: int) -> None:
        for window_id, windows in ((0, self._windows), (stream_id, self._streams.get(stream_id))):
            if windows is not None:
                windows.received_bytes += byte_count
                if windows.received_bytes > _WINDOW_BYTES // 2:
                    increment, windows.received_bytes = windows.received_bytes.to_bytes(4), 0
                    self._send_frame(_WINDOW_UPDATE, 0, window_id, increment)

    def _widen_window(self, stream_id: int, byte_count: int, listener: Listener) -> None:
        if windows := self._streams.get(stream_id) if stream_id else self._windows:
            was_closed = windows.send_bytes <= 0
            windows.send_bytes += byte_count
            if was_closed:
                for blocked_id in [stream_id] if stream_id else list(self._streams):
                    listener.resume_stream(blocked_id)

    def _apply_settings(self, payload: bytearray, listener: Listener) -> None:
        """The others allow larger frames, tables and pushes, which this side never uses."""
        if len(payload) % _SETTING.size:
            raise ProtocolError("invalid frame size")
        self._send_frame(_SETTINGS, _ACK, 0, b"")
        previous_bytes, settings = self._initial_window_bytes, dict(_SETTING.iter_unpack(payload))
        self._initial_window_bytes = settings.get(_INITIAL_WINDOW_SIZE, previous_bytes)
        if change_bytes := self._initial_window_bytes - previous_bytes:
            for stream_id in list(self._streams):
                self._widen_window(stream_id, change_bytes, listener)

    def _send_frame(
        self, frame_type: int, flags: int, stream_id: int, payload: bytes | bytearray
    ) -> None:
        self.output += _FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id)
        self.output += payload
