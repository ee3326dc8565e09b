"""Shows a box that its upload waits for a live replica, on the upload's own connection.

Otherwise every box of a flood would probe on a second connection, which costs a TLS handshake.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from aiohttp import web

from mirabel.wire.boxes import INTERIM_REPLIES_HEADER

INTERIM_REPLY_INTERVAL_S = 0.5  # a box probes after 1 s of silence
# The replica is then waiting for the box, whose connection may be dead in that direction.
AWAITS_BODY = web.RequestKey("awaits_body", bool)


@contextlib.contextmanager
def send_interim_replies(
    request: web.Request, is_replica_alive: Callable[[], bool] = lambda: True
) -> Iterator[None]:
    if INTERIM_REPLIES_HEADER not in request.headers:
        yield
        return
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def send_reply() -> None:
        nonlocal timer
        transport = request.transport
        if transport is not None and not transport.is_closing() and not request.writer.output_size:
            if is_replica_alive() and not request.get(AWAITS_BODY):
                transport.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            timer = loop.call_later(INTERIM_REPLY_INTERVAL_S, send_reply)

    timer = loop.call_later(INTERIM_REPLY_INTERVAL_S, send_reply)
    try:
        yield
    finally:
        timer.cancel()
