"""POSTs large bodies from threads, so that the event loop neither copies nor encrypts them."""

import asyncio
import contextlib
import http.client
import select
import socket
import ssl
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import cast
from urllib.parse import urlsplit

from mirabel.common.files import Bytes
from mirabel.coordinator.api.connection import has_event


class _Channel:
    """A persistent connection that one thread uses at a time, and that any thread can abort."""

    def __init__(self, connection: http.client.HTTPConnection) -> None:
        self._connection = connection
        self._lock = threading.Lock()
        self._is_aborted = False

    def post(
        self, path: str, headers: Mapping[str, str], chunks: Sequence[Bytes]
    ) -> tuple[int, bytes]:
        connection = self._connection
        if connection.sock is not None and has_event(connection.sock, select.POLLIN):
            self.close()  # the server has closed the idle connection
        if connection.sock is None:
            connection.connect()
            cast(socket.socket, connection.sock).settimeout(None)
        with self._lock:
            if self._is_aborted:
                raise ConnectionAbortedError("the request was cancelled")
        connection.request("POST", path, chunks, headers)
        response = connection.getresponse()
        return response.status, response.read()

    def abort(self) -> None:
        """Make a concurrent or later `post` fail."""
        with self._lock, contextlib.suppress(OSError):
            self._is_aborted = True
            if (peer_socket := self._connection.sock) is not None:
                # `SSLSocket.shutdown` would also drop the TLS state, and the rest be plaintext.
                socket.socket.shutdown(peer_socket, socket.SHUT_RDWR)

    def close(self) -> None:
        with self._lock:
            self._connection.close()


class BlockingClient:
    """A client of the server at `url` with up to `thread_count` requests in flight."""

    def __init__(
        self,
        url: str,
        headers: Mapping[str, str],
        context: ssl.SSLContext | None,
        thread_count: int,
        connect_timeout_s: float,
    ) -> None:
        self._url = urlsplit(url)
        self._headers = headers
        self._context = context
        self._connect_timeout_s = connect_timeout_s
        self._executor = ThreadPoolExecutor(thread_count, "forward")
        self._idle_channels: list[_Channel] = []
        self._busy_channels: set[_Channel] = set()

    async def post(self, path: str, chunks: Sequence[Bytes]) -> tuple[int, bytes]:
        """Return the reply's status and body, or raise `OSError` or `HTTPException`.

        The caller sets a timeout. Cancellation closes the connection, which frees the thread.
        """
        headers = {**self._headers, "Content-Length": str(sum(map(len, chunks)))}
        channel = self._idle_channels.pop() if self._idle_channels else self._create_channel()
        request = self._executor.submit(channel.post, self._url.path + path, headers, chunks)
        self._busy_channels.add(channel)
        try:
            reply = await asyncio.wrap_future(request)
        except BaseException:
            channel.abort()
            request.add_done_callback(lambda _: channel.close())
            raise
        finally:
            self._busy_channels.remove(channel)
        self._idle_channels.append(channel)
        return reply

    def close(self) -> None:
        for channel in self._busy_channels:
            channel.abort()
        for channel in self._idle_channels:
            channel.close()
        self._executor.shutdown(wait=False)

    def _create_channel(self) -> _Channel:
        address, timeout_s = self._url.netloc, self._connect_timeout_s
        if self._url.scheme == "https":
            return _Channel(
                http.client.HTTPSConnection(address, timeout=timeout_s, context=self._context)
            )
        return _Channel(http.client.HTTPConnection(address, timeout=timeout_s))
