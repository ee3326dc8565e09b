"""A box's WebSocket to a gateway, for reports, deltas and the directives that are pushed.

`GET /v1/stream` opens it, with the box's credential. Each message is binary: a `Frame`, and then a
payload. The box has one request in progress, which `CHUNK` frames and then one other frame answer.
Everything on a stream also works over HTTP, so a box that cannot open one only polls.
"""

import asyncio
import contextlib
import fcntl
import termios
from collections.abc import Callable
from enum import Enum
from typing import NamedTuple

import aiohttp

STREAM_PATH = "/v1/stream"
CHUNK_BYTES = (16 << 10) - 8  # with its headers, it fills one TLS record
STREAMED_FILE_BYTES_MAX = 256 << 10  # a larger file would queue in the gateway's memory
FRAME_BYTES_MAX = 1 << 17
OVERDUE_DURATION_MAX_S = 8.0  # within the time that a round waits for boxes after an outage

_closings: set[asyncio.Task[bool]] = set()  # the event loop has only weak references to tasks


class Frame(Enum):
    # The box's requests.
    REPORT = b"R"  # a `Report`, in MessagePack; the reply is a `Directive`
    DOWNLOAD = b"D"  # the path of a delta; the chunks and the reply are its content
    # The gateway's answers.
    CHUNK = b"c"
    REPLY = b"r"
    ERROR = b"e"  # an HTTP status and an `ErrorReply`, in MessagePack
    USE_HTTP = b"h"
    # The gateway sends these at any time.
    PUSH = b"p"  # a `Directive`, if the box has reported on this stream lately
    NOTICE = b"n"  # otherwise the number of the round that has begun, in MessagePack


class _Request(NamedTuple):
    answer: asyncio.Future[tuple[Frame, bytes] | None]
    on_chunk: Callable[[bytes], None]


class Stream:
    """The box's end."""

    def __init__(
        self,
        socket: aiohttp.ClientWebSocketResponse,
        on_news: Callable[[Frame, bytes], None],
        on_end: Callable[[], None],
    ) -> None:
        """`on_news` gets each push and notice."""
        self._socket = socket
        self._on_end: Callable[[], None] | None = on_end
        self._request: _Request | None = None  # until its answer has ended
        self._is_idle = asyncio.Event()
        self._is_idle.set()
        self._receiving = asyncio.create_task(self._receive_frames(on_news))

    @property
    def is_idle(self) -> bool:
        return self._request is None

    @property
    def is_overdue(self) -> bool:
        """Whether the gateway owes the answer to a request whose sender has given up."""
        return self._request is not None and self._request.answer.cancelled()

    async def wait_until_idle(self) -> None:
        while self._request is not None:
            await self._is_idle.wait()

    async def send_request(
        self, kind: Frame, payload: bytes, on_chunk: Callable[[bytes], None]
    ) -> tuple[Frame, bytes]:
        """Return the last frame of the answer, or raise `ConnectionError`. Call it only when idle.

        `on_chunk` may raise `ValueError`, which ends the stream.
        """
        if self._on_end is None:
            raise ConnectionResetError("the stream has ended")
        loop = asyncio.get_running_loop()
        request = self._request = _Request(loop.create_future(), on_chunk)
        self._is_idle.clear()
        try:
            await self._socket.send_bytes(kind.value + payload)
            if (answer := await request.answer) is None:
                raise ConnectionResetError("the stream has ended")
        except asyncio.CancelledError:
            request.answer.cancel()
            # A gateway that is only busy must not get a handshake from each of its boxes.
            if self._request is request:
                delay_s = 0.0 if self._has_unacknowledged_bytes() else OVERDUE_DURATION_MAX_S
                loop.call_later(delay_s, self._abort_if_unanswered, request)
            raise
        except OSError:
            self.abort()
            raise
        return answer

    def abort(self) -> None:
        if (on_end := self._on_end) is not None:
            self._on_end = None
            self._end_request(None)
            # Its timeout of 0 skips the closing handshake, which a dead link would not complete.
            _closings.add(closing := asyncio.create_task(self._socket.close()))
            closing.add_done_callback(_closings.remove)
            on_end()

    def _abort_if_unanswered(self, request: _Request) -> None:
        if self._request is request:
            self.abort()

    def _end_request(self, answer: tuple[Frame, bytes] | None) -> None:
        if self._request is not None and not self._request.answer.done():
            self._request.answer.set_result(answer)
        self._request = None
        self._is_idle.set()

    def _has_unacknowledged_bytes(self) -> bool:
        """They show that the link is down, or that the box's address has changed."""
        with contextlib.suppress(AttributeError, OSError, ValueError):
            descriptor = self._socket.get_extra_info("socket").fileno()
            return any(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4)))
        return True

    async def _receive_frames(self, on_news: Callable[[Frame, bytes], None]) -> None:
        try:
            with contextlib.suppress(ValueError, OSError, aiohttp.ClientError):
                async for message in self._socket:
                    if message.type != aiohttp.WSMsgType.BINARY or self._on_end is None:
                        return
                    kind, payload, request = (
                        Frame(message.data[:1]),
                        message.data[1:],
                        self._request,
                    )
                    if kind in (Frame.PUSH, Frame.NOTICE):
                        on_news(kind, payload)
                    elif request is None:
                        return
                    elif kind is Frame.CHUNK:
                        if not request.answer.done():
                            request.on_chunk(payload)
                    else:
                        self._end_request((kind, payload))
                        await asyncio.sleep(0)  # its caller acts before a later push does
        finally:
            self.abort()
