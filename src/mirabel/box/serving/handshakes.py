"""Order the TLS handshakes, whose signatures take up to milliseconds each."""

import math
import select
import socket
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import Protocol

from mirabel.box.serving.event_loop import EventLoop

_TIME_SLICE_S = 0.0025
_RECENT_AGE_MAX_S = 0.15


class Handshake(Protocol):
    socket: socket.socket

    def read_client_hello(self) -> None: ...

    def close(self) -> None: ...


class HandshakeQueue:
    """The connections with an unread ClientHello. The newest goes first.

    A pool opens a connection for each request that finds none idle. In arrival order, every
    handshake would end after its client's timeout, and no connection would ever become idle.
    """

    def __init__(self, loop: EventLoop) -> None:
        self._loop = loop
        self.on_added: Callable[[], None] = lambda: None
        self._waiting = OrderedDict[Handshake, float]()  # since when; the last is the next
        self._yields_until_s = -math.inf

    def add_connection(self, connection: Handshake, waiting_since_s: float) -> None:
        if connection not in self._waiting:
            now_s = self._waiting[connection] = time.monotonic()
            self._waiting.move_to_end(connection, now_s - waiting_since_s < _RECENT_AGE_MAX_S)
            self.on_added()

    def remove_connection(self, connection: Handshake) -> None:
        self._waiting.pop(connection, None)

    def run_handshakes(self) -> bool:
        """Use one time slice, and at most half of a busy loop. Return whether any still waits."""
        if self._waiting:
            now_s = start_s = time.monotonic()
            if start_s < self._yields_until_s and self._loop.has_events():
                return True
            while self._waiting and now_s < start_s + _TIME_SLICE_S:
                connection, _ = self._waiting.popitem()
                if _has_client_left(connection.socket):
                    connection.close()
                else:
                    connection.read_client_hello()
                now_s = time.monotonic()
            self._yields_until_s = 2 * now_s - start_s
        return bool(self._waiting)

    def has_waited_since(self, connection: Handshake, since_s: float) -> bool:
        return self._waiting.get(connection, math.inf) < since_s


def _has_client_left(client: socket.socket) -> bool:
    poller = select.poll()
    poller.register(client, select.POLLRDHUP)
    return bool(poller.poll(0))
