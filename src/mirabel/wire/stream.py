"""A box's WebSocket to a gateway, for reports, deltas and the directives that are pushed.

`GET /v1/stream` opens it, with the box's credential. Each message is binary: a `Frame`, and then a
payload. The box has one request in progress, which `CHUNK` frames and then one other frame answer.
Everything on a stream also works over HTTP, so a box that cannot open one only polls.
"""

import asyncio
import contextlib
from collections.abc import Callable
from enum import Enum
from typing import NamedTuple

import aiohttp

STREAM_PATH = "/v1/stream"
CHUNK_BYTES = (16 << 10) - 8  # with its headers, it fills one TLS record
STREAMED_FILE_BYTES_MAX = 256 << 10  # a larger file would queue in the gateway's memory
FRAME_BYTES_MAX = 1 << 17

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
        self.lock = asyncio.Lock()  # hold it for each `send_request`
        self._request: _Request | None = None
        self._receiving = asyncio.create_task(self._receive_frames(on_news))

    async def send_request(
        self, kind: Frame, payload: bytes, on_chunk: Callable[[bytes], None]
    ) -> tuple[Frame, bytes]:
        """Return the last frame of the answer, or raise `ConnectionError`.

        A cancellation ends the stream, since the answer would pass for that of the next request.
        `on_chunk` may raise `ValueError`, which also ends it.
        """
        if self._on_end is None:
            raise ConnectionResetError("the stream has ended")
        request = self._request = _Request(asyncio.get_running_loop().create_future(), on_chunk)
        try:
            await self._socket.send_bytes(kind.value + payload)
            if (answer := await request.answer) is None:
                raise ConnectionResetError("the stream has ended")
        except BaseException:
            self.abort()
            raise
        finally:
            self._request = None
        return answer

    def abort(self) -> None:
        if (on_end := self._on_end) is not None:
            self._on_end = None
            if self._request is not None and not self._request.answer.done():
                self._request.answer.set_result(None)
            # Its timeout of 0 skips the closing handshake, which a dead link would not complete.
            _closings.add(closing := asyncio.create_task(self._socket.close()))
            closing.add_done_callback(_closings.remove)
            on_end()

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
                    elif request is None or request.answer.done():
                        return
                    elif kind is Frame.CHUNK:
                        request.on_chunk(payload)
                    else:
                        request.answer.set_result((kind, payload))
                        await asyncio.sleep(0)  # its caller acts before a later push does
        finally:
            self.abort()
