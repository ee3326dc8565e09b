"""HTTP/1.1 request framing and replies. httptools parses; this module holds no socket."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass
from http import HTTPStatus
from typing import Generic, TypeVar
from urllib.parse import unquote

import httptools
import msgspec

H = TypeVar("H")

CONTINUE_REPLY = b"HTTP/1.1 100 Continue\r\n\r\n"

_HEAD_END = b"\r\n\r\n"
_HEAD_CACHE_COUNT_MAX = 128
_PARSER_ERRORS = (httptools.HttpParserError, httptools.HttpParserInvalidURLError)


class HttpError(Exception):
    """Answer the current request with `status` and `{"error": message}`."""

    def __init__(self, status: int, message: str, headers: str = "") -> None:
        super().__init__(message)
        self.status = status
        self.headers = headers

    def encode_reply(self) -> bytes:
        return encode_reply(
            self.status, msgspec.json.encode({"error": str(self)}), extra_headers=self.headers
        )


def encode_reply(
    status: int, body: bytes, content_type: str = "application/json", extra_headers: str = ""
) -> bytes:
    return (
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\nContent-Type: {content_type}\r\n"
        f"Content-Length: {len(body)}\r\n{extra_headers}\r\n"
    ).encode() + body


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
    plain_bytes: int = -1  # the whole request's size, if it needs no decoding and keeps alive


class _Message:
    """Collects the callbacks of httptools for one request."""

    def __init__(self) -> None:
        self.url = b""
        self.headers: dict[bytes, bytes] = {}
        self.body = bytearray()
        self.is_complete = False
        self.request_line: tuple[bytes, str, bool] | None = None
        # Set only during a callback, because the parser refers to this object.
        self.parser: httptools.HttpRequestParser | None = None

    def on_url(self, url: bytes) -> None:
        self.url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value.strip()

    def on_headers_complete(self) -> None:
        if parser := self.parser:
            version = parser.get_http_version()
            self.request_line = (parser.get_method(), version, parser.should_keep_alive())

    def on_body(self, body: bytes) -> None:
        self.body += body

    def on_message_complete(self) -> None:
        self.is_complete = True


class _MessageParser:
    def __init__(self) -> None:
        self.message = _Message()
        self._parser = httptools.HttpRequestParser(self.message)

    def feed_bytes(self, data: bytes | bytearray) -> None:
        self.message.parser = self._parser
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            # A server may ignore an offer to upgrade, but the parser has then skipped the body.
            if b"transfer-encoding" in self.message.headers:
                raise HttpError(400, "a chunked request cannot offer an upgrade") from None
        except _PARSER_ERRORS as error:
            raise HttpError(400, f"malformed HTTP request: {error}") from None
        finally:
            self.message.parser = None

    def parse_head(self, data: bytes) -> RequestHead:
        self.feed_bytes(data)
        if self.message.request_line is None:
            raise HttpError(400, "malformed HTTP request: no request line")
        method, version, keep_alive = self.message.request_line
        try:
            path = httptools.parse_url(self.message.url).path or b"/"
        except _PARSER_ERRORS:
            raise HttpError(400, "malformed HTTP request: invalid target") from None
        headers = self.message.headers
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


class HeadCache(Generic[H]):
    """Parsed and routed heads by their bytes. A client repeats a handful of heads."""

    def __init__(
        self, route: Callable[[RequestHead], H], header_bytes_max: int, body_bytes_max: int
    ) -> None:
        self.entries: dict[bytes, tuple[RequestHead, H]] = {}
        self.header_bytes_max = header_bytes_max
        self.body_bytes_max = body_bytes_max
        self._route = route

    def add_head(self, data: bytes) -> tuple[RequestHead, H]:
        self.check_head_size(len(data))
        head = _MessageParser().parse_head(data)
        self.check_body_size(head.body_bytes or 0)
        if head.body_bytes is not None and head.keep_alive and not head.is_compressed:
            head.plain_bytes = len(data) + head.body_bytes
        if len(self.entries) >= _HEAD_CACHE_COUNT_MAX:
            self.entries.clear()
        entry = self.entries[data] = (head, self._route(head))
        return entry

    def check_head_size(self, byte_count: int) -> None:
        if byte_count > self.header_bytes_max:
            raise HttpError(431, f"the headers exceed header_bytes_max={self.header_bytes_max}")

    def check_body_size(self, byte_count: int) -> None:
        if byte_count > self.body_bytes_max:
            raise HttpError(413, f"the body exceeds body_bytes_max={self.body_bytes_max}")


class RequestReader(Generic[H]):
    """Splits one connection's input into requests. An `HttpError` ends the connection."""

    __slots__ = (
        "_buffer",
        "_cache",
        "_chunk_parser",
        "_entry",
        "_offset",
        "_scanned_bytes",
        "needs_continue",
        "unparsed_bytes",
    )

    def __init__(self, cache: HeadCache[H]) -> None:
        self._cache = cache
        # Input is parsed in place. Only a request that spans reads is copied into a bytearray.
        self._buffer: bytes | bytearray = b""
        self._offset = 0
        self._scanned_bytes = 0  # past `_offset`, already searched for the end of a head or body
        self._entry: tuple[RequestHead, H] | None = None  # set while a body is incomplete
        self._chunk_parser: _MessageParser | None = None
        self.needs_continue = False  # the caller sends CONTINUE_REPLY and resets this
        self.unparsed_bytes = 0

    @property
    def is_incomplete(self) -> bool:
        return self._entry is not None or self.unparsed_bytes > 0

    def match_request(self, data: bytes) -> tuple[H, bytes] | None:
        """Return the route and body if `data` is exactly one plain request with a known head.

        This is a shortcut for the usual read. Otherwise, pass `data` to `feed_bytes`.
        """
        if self.unparsed_bytes or self._entry:
            return None
        body_start = data.find(_HEAD_END) + 4
        entry = self._cache.entries.get(data[:body_start])
        if entry is None or entry[0].plain_bytes != len(data):
            return None
        return entry[1], data[body_start:]

    def feed_bytes(self, data: bytes) -> None:
        if not self.unparsed_bytes:
            self._buffer = data
        elif self._offset or isinstance(self._buffer, bytes):
            self._buffer = bytearray(self._buffer[self._offset :]) + data
        else:
            self._buffer += data
        self._offset = 0
        self.unparsed_bytes += len(data)

    def read_request(self) -> tuple[RequestHead, H, bytes] | None:
        """Return the next complete request with its route and body, if there is one."""
        entry = self._entry or self._read_head()
        if entry is None:
            return None
        head, route = entry
        body_bytes = head.body_bytes
        if body_bytes is None:
            body = self._read_chunks()
        elif body_bytes <= self.unparsed_bytes:
            body = self._take_bytes(body_bytes)
        else:
            body = None
        if body is None:
            self.needs_continue = self._entry is None and head.expects_continue
            self._entry = entry
            return None
        self._entry = None
        return head, route, self._decompress_body(body) if head.is_compressed else body

    def _take_bytes(self, byte_count: int) -> bytes:
        start = self._offset
        self._offset = start + byte_count
        self.unparsed_bytes -= byte_count
        data = self._buffer[start : self._offset]
        if not self.unparsed_bytes:
            self._buffer = b""
        return data if type(data) is bytes else bytes(data)

    def _read_head(self) -> tuple[RequestHead, H] | None:
        end = self._buffer.find(_HEAD_END, self._offset + self._scanned_bytes)
        if end < 0:
            self._cache.check_head_size(self.unparsed_bytes)
            if not self._scanned_bytes:
                self._check_partial_head()
            self._scanned_bytes = max(0, self.unparsed_bytes - len(_HEAD_END) + 1)
            return None
        self._scanned_bytes = 0
        data = self._take_bytes(end + 4 - self._offset)
        entry = self._cache.entries.get(data) or self._cache.add_head(data)
        if entry[0].body_bytes is None:
            self._chunk_parser = _MessageParser()
            self._chunk_parser.feed_bytes(data)
        return entry

    def _check_partial_head(self) -> None:
        """Reject another protocol, such as TLS, at once: it would never complete a head."""
        _MessageParser().feed_bytes(self._buffer[self._offset :])

    def _read_chunks(self) -> bytes | None:
        """Feed the parser up to each blank line, so that it never reads into the next request."""
        parser = self._chunk_parser
        while parser is not None and self._scanned_bytes < self.unparsed_bytes:
            start = self._offset + self._scanned_bytes
            end = self._buffer.find(_HEAD_END, max(self._offset, start - len(_HEAD_END) + 1))
            end = len(self._buffer) if end < 0 else end + len(_HEAD_END)
            self._scanned_bytes = end - self._offset
            self._cache.check_body_size(self._scanned_bytes)
            parser.feed_bytes(self._buffer[start:end])
            if parser.message.is_complete:
                self._take_bytes(self._scanned_bytes)
                self._chunk_parser, self._scanned_bytes = None, 0
                return bytes(parser.message.body)
        return None

    def _decompress_body(self, body: bytes) -> bytes:
        decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)  # detects gzip or zlib framing
        try:
            body = decompressor.decompress(body, self._cache.body_bytes_max + 1)
        except zlib.error as error:
            raise HttpError(400, f"the compressed body is invalid: {error}") from None
        self._cache.check_body_size(len(body))
        if not decompressor.eof:
            raise HttpError(400, "the compressed body is truncated")
        return body
