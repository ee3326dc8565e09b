"""HTTP/1.1 request framing and replies. httptools parses; this module holds no socket."""

import contextlib
import re
import zlib
from collections.abc import Callable, Generator
from dataclasses import dataclass
from http import HTTPStatus
from typing import Generic, TypeVar
from urllib.parse import unquote

import httptools
import msgspec

H = TypeVar("H")
Body = bytes | bytearray

CONTINUE_REPLY = b"HTTP/1.1 100 Continue\r\n\r\n"

_HEAD_END = b"\r\n\r\n"
_LINE_BREAKS = re.compile(rb"[\r\n]+")
_GZIP_MAGIC = b"\x1f\x8b"
_HEAD_CACHE_COUNT_MAX = 128
_HEADER_COUNT_MAX = 128
# The parser skips the body of a request that offers an upgrade, so chunks follow this head instead.
_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
_CHUNK_STEP_BYTES = 8 << 10
_DECOMPRESSION_STEP_BYTES = 32 << 10
_DECOMPRESSION_STEP_S = 0.0005
_PARSER_ERRORS = (httptools.HttpParserError, httptools.HttpParserInvalidURLError)


class HttpError(Exception):
    """Answer the current request with `status` and `{"error": message}`."""

    def __init__(self, status: int, message: str, headers: str = "") -> None:
        super().__init__(message)
        self.status = status
        self.headers = headers

    def encode_reply(self) -> bytes:
        return encode_reply({"error": str(self)}, self.status, self.headers)


def encode_reply(value: object, status: int = 200, headers: str = "") -> bytes:
    body = msgspec.json.encode(value)
    return encode_head(status, len(body), headers=headers) + body


def encode_head(
    status: int, body_bytes: int, content_type: str = "application/json", headers: str = ""
) -> bytes:
    return (
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\nContent-Type: {content_type}\r\n"
        f"Content-Length: {body_bytes}\r\n{headers}\r\n"
    ).encode()


def mark_last_reply(reply: bytes) -> bytes:
    return reply.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)


@dataclass(slots=True)
class RequestHead:
    method: str
    path: str
    headers: dict[bytes, bytes]  # lower-case names
    body_bytes: int | None  # None for a chunked body
    keep_alive: bool
    expects_continue: bool
    is_compressed: bool
    body_bytes_max: int = 0
    text: bytes = b""

    def check_body_size(self, byte_count: int) -> None:
        if byte_count > self.body_bytes_max:
            raise HttpError(413, f"the body exceeds body_bytes_max={self.body_bytes_max}")


class _HeadCallbacks:
    def __init__(self) -> None:
        self.url = b""
        self.headers: dict[bytes, bytes] = {}
        self.request_line: tuple[bytes, str, bool] | None = None
        self.parser: httptools.HttpRequestParser | None = None

    def on_url(self, url: bytes) -> None:
        self.url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value.strip()

    def on_headers_complete(self) -> None:
        if parser := self.parser:
            version = parser.get_http_version()
            self.request_line = (parser.get_method(), version, parser.should_keep_alive())


class _EndCallbacks:
    is_complete = False

    def on_message_complete(self) -> None:
        self.is_complete = True


class _ChunkCallbacks(_EndCallbacks):
    def __init__(self) -> None:
        self.body = bytearray()
        self.on_body = self.body.extend
        self._lookahead = _EndCallbacks()
        self._lookahead_parser = httptools.HttpRequestParser(self._lookahead)
        self.find_end(_CHUNKED_HEAD)

    def find_end(self, data: Body) -> bool:
        """Return whether the body ends in `data`, or in the data of an earlier call."""
        if not self._lookahead.is_complete:
            with contextlib.suppress(HttpError):  # the error may be the next request's
                _feed_parser(self._lookahead_parser, data)
        return self._lookahead.is_complete


def _feed_parser(parser: httptools.HttpRequestParser, data: Body) -> None:
    try:
        parser.feed_data(data)
    except httptools.HttpParserUpgrade:
        pass  # a server may ignore the offer
    except _PARSER_ERRORS as error:
        raise HttpError(400, f"malformed HTTP request: {error}") from None


def _parse_head(data: bytes) -> RequestHead:
    if data.count(b"\n") > _HEADER_COUNT_MAX + 2:
        raise HttpError(431, f"the request has more than {_HEADER_COUNT_MAX} headers")
    message = _HeadCallbacks()
    message.parser = httptools.HttpRequestParser(message)
    try:
        _feed_parser(message.parser, data)
    finally:
        message.parser = None  # breaks the reference cycle
    if message.request_line is None:
        raise HttpError(400, "malformed HTTP request: no request line")
    method, version, keep_alive = message.request_line
    try:
        path = httptools.parse_url(message.url).path or b"/"
    except _PARSER_ERRORS:
        raise HttpError(400, "malformed HTTP request: invalid target") from None
    headers = message.headers
    transfer_coding = headers.get(b"transfer-encoding")
    if transfer_coding is not None and transfer_coding.lower() != b"chunked":
        raise HttpError(501, "Transfer-Encoding must be chunked")
    content_coding = headers.get(b"content-encoding", b"identity").lower()
    if content_coding not in (b"identity", b"gzip", b"deflate"):
        raise HttpError(415, "Content-Encoding must be identity, gzip or deflate")
    length = headers.get(b"content-length", b"0").lstrip(b"0") or b"0"
    return RequestHead(
        method=method.decode(),
        path=unquote(path.decode("latin-1")),
        headers=headers,
        body_bytes=None if transfer_coding else int(length),
        keep_alive=keep_alive and version == "1.1",
        expects_continue=headers.get(b"expect", b"").lower() == b"100-continue",
        is_compressed=content_coding != b"identity",
    )


def decompress_body(head: RequestHead, body: Body) -> Generator[float, None, Body]:
    """Return `body` without its content coding, in the steps that `jobs` describes."""
    if not head.is_compressed:
        return body
    decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)  # detects gzip or zlib framing
    output, offset = bytearray(), 0
    while True:
        data = body[offset : offset + _DECOMPRESSION_STEP_BYTES]
        try:
            part = decompressor.decompress(data, _DECOMPRESSION_STEP_BYTES)
        except zlib.error as error:
            raise HttpError(400, f"the compressed body is invalid: {error}") from None
        output += part
        head.check_body_size(len(output))
        if decompressor.eof:
            offset += len(data) - len(decompressor.unused_data)
            if not body.startswith(_GZIP_MAGIC, offset):
                return output
            decompressor = zlib.decompressobj(zlib.MAX_WBITS | 16)  # for the next gzip member
        elif not data and not part:
            raise HttpError(400, "the compressed body is truncated")
        else:
            offset += len(data) - len(decompressor.unconsumed_tail)
        yield _DECOMPRESSION_STEP_S


class HeadCache(Generic[H]):
    """Parsed and routed heads by their bytes. A client repeats a handful of heads."""

    def __init__(self, route: Callable[[RequestHead], H], header_bytes_max: int) -> None:
        """`route` must also set the head's `body_bytes_max`."""
        self.entries: dict[bytes, tuple[RequestHead, H]] = {}
        self.header_bytes_max = header_bytes_max
        self._route = route

    def add_head(self, data: bytes) -> tuple[RequestHead, H]:
        self.check_head_size(len(data))
        head = _parse_head(data)
        entry = (head, self._route(head))
        head.check_body_size(head.body_bytes or 0)
        head.text = data
        if len(self.entries) >= _HEAD_CACHE_COUNT_MAX:
            self.entries.clear()
        self.entries[data] = entry
        return entry

    def check_head_size(self, byte_count: int) -> None:
        if byte_count > self.header_bytes_max:
            raise HttpError(431, f"the headers exceed header_bytes_max={self.header_bytes_max}")


class RequestReader(Generic[H]):
    """Splits one connection's input into requests. An `HttpError` ends the connection."""

    def __init__(self, cache: HeadCache[H]) -> None:
        self._cache = cache
        self.buffer = bytearray()  # the caller appends input
        self._scanned_bytes = 0  # already searched for the end of a head or body
        self._entry: tuple[RequestHead, H] | None = None  # set while a body is incomplete
        self._chunks: tuple[httptools.HttpRequestParser, _ChunkCallbacks] | None = None
        self.needs_continue = False  # the caller sends CONTINUE_REPLY and resets this

    @property
    def is_incomplete(self) -> bool:
        return self._entry is not None or bool(self.buffer)

    @property
    def has_unparsed_chunks(self) -> bool:
        """Whether `read_request` returned None only because it had done one step's work."""
        return self._chunks is not None and self._scanned_bytes < len(self.buffer)

    def count_bytes(self) -> int:
        """Return the size of the input that is held. Parsed chunks are held twice."""
        return len(self.buffer) + (len(self._chunks[1].body) if self._chunks else 0)

    def read_request(self) -> tuple[RequestHead, H, Body] | None:
        """Return the next complete request with its route and body, if there is one."""
        entry = self._entry or self._read_head()
        if entry is None:
            return None
        head, route = entry
        body: Body | None = None
        if self._chunks is not None:
            body = self._read_chunks(head, *self._chunks)
        elif head.body_bytes is not None and head.body_bytes <= len(self.buffer):
            body = self._take_bytes(head.body_bytes)
        if body is None:
            self.needs_continue |= self._entry is None and head.expects_continue
            self._entry = entry
            return None
        self._entry, self.needs_continue = None, False
        return head, route, body

    def _take_bytes(self, byte_count: int) -> bytearray:
        """Copy the shorter of the two parts. Deleting the start of a bytearray copies nothing."""
        if 2 * byte_count > len(self.buffer):
            data, self.buffer = self.buffer, self.buffer[byte_count:]
            del data[byte_count:]
        else:
            data = self.buffer[:byte_count]
            del self.buffer[:byte_count]
        return data

    def _read_head(self) -> tuple[RequestHead, H] | None:
        if line_breaks := _LINE_BREAKS.match(self.buffer):  # some clients end a body with one
            del self.buffer[: line_breaks.end()]
        end = self.buffer.find(_HEAD_END, self._scanned_bytes)
        if end < 0:
            self._cache.check_head_size(len(self.buffer))
            if self.buffer and not self._scanned_bytes:
                # Reject another protocol, such as TLS, at once: it would never complete a head.
                _feed_parser(httptools.HttpRequestParser(None), self.buffer)
            self._scanned_bytes = max(0, len(self.buffer) - len(_HEAD_END) + 1)
            return None
        self._scanned_bytes = 0
        data = bytes(self._take_bytes(end + len(_HEAD_END)))
        entry = self._cache.entries.get(data) or self._cache.add_head(data)
        if entry[0].body_bytes is None:
            callbacks = _ChunkCallbacks()
            self._chunks = (httptools.HttpRequestParser(callbacks), callbacks)
            _feed_parser(self._chunks[0], _CHUNKED_HEAD)
        return entry

    def _read_chunks(
        self, head: RequestHead, parser: httptools.HttpRequestParser, callbacks: _ChunkCallbacks
    ) -> Body | None:
        """Near the end, feed the parser up to each blank line, and not into the next request."""
        start = self._scanned_bytes
        limit = min(start + _CHUNK_STEP_BYTES, len(self.buffer))
        end = -1
        if callbacks.find_end(self.buffer[start:limit]):
            end = self.buffer.find(_HEAD_END, max(0, start - len(_HEAD_END) + 1), limit)
        end = self._scanned_bytes = limit if end < 0 else end + len(_HEAD_END)
        head.check_body_size(end)
        _feed_parser(parser, self.buffer[start:end])
        if not callbacks.is_complete:
            return None
        self._take_bytes(self._scanned_bytes)
        self._chunks, self._scanned_bytes = None, 0
        return callbacks.body
