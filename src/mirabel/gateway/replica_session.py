"""A gateway process's connections to one replica, and whether they move bytes."""

import asyncio
import contextlib
import socket
import struct
import weakref
from collections.abc import AsyncIterator
from typing import Any

import aiohttp
from aiohttp import hdrs
from aiohttp.client_proto import ResponseHandler
from aiohttp.connector import Connection

from mirabel.coordinator.transport.transfers import create_session

PROGRESS_CHECK_INTERVAL_S = 0.1
SUCCESSOR_TIMEOUT_S = 30.0
# tcpi_unacked, tcpi_last_data_recv and tcpi_last_ack_recv (in ms), and tcpi_bytes_received
_TCP_INFO = struct.Struct("24xI24xII68xQ")


class ReplicaSession:
    def __init__(self, url: str, connector: aiohttp.BaseConnector) -> None:
        self.url = url
        self._protocols = protocols = weakref.WeakSet[ResponseHandler]()
        self._upload_protocols = upload_protocols = weakref.WeakSet[ResponseHandler]()
        self._head_timeouts: set[asyncio.Timeout] = set()  # of the requests that await a reply

        class TrackedRequest(aiohttp.ClientRequest):
            async def send(self, conn: Connection) -> aiohttp.ClientResponse:
                if conn.protocol is not None:
                    protocols.add(conn.protocol)
                    if self.method == hdrs.METH_PUT:
                        upload_protocols.add(conn.protocol)
                return await super().send(conn)

        is_remote = isinstance(connector, aiohttp.TCPConnector)
        self._session = create_session(
            connector, TrackedRequest if is_remote else aiohttp.ClientRequest
        )

    async def send_request(self, method: str, url: Any, **options: Any) -> aiohttp.ClientResponse:
        async with self._end_at_close():
            return await self._session.request(method, url, allow_redirects=False, **options)

    async def close(self) -> None:
        while self._head_timeouts:  # closing the session would miss those that are connecting
            if not (timeout := self._head_timeouts.pop()).expired():
                timeout.reschedule(0)
        for protocol in list(self._protocols):  # it would also leave a body's reader waiting
            if protocol.transport is not None:
                protocol.transport.abort()
        await asyncio.sleep(0)  # for `connection_lost`
        await self._session.close()

    async def close_when_silent(self, silence_s: float, has_successor: asyncio.Event) -> None:
        """Let the requests in progress continue until no connection has moved for `silence_s`.

        Until `has_successor` is set, no replica could take an upload again. If that takes long, the
        cause may be shared, so this replica then gets as long again, up to `silence_s`.
        """
        loop = asyncio.get_running_loop()
        start_s = loop.time()
        try:
            if self._head_timeouts and any(item.is_connected() for item in self._upload_protocols):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(SUCCESSOR_TIMEOUT_S):
                        await has_successor.wait()
                        await asyncio.sleep(min(loop.time() - start_s, silence_s))
            while any(_is_moving(protocol, silence_s) for protocol in self._protocols):
                await asyncio.sleep(PROGRESS_CHECK_INTERVAL_S)
        finally:
            await self.close()

    @contextlib.asynccontextmanager
    async def _end_at_close(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(None) as timeout:
                self._head_timeouts.add(timeout)
                yield
        except TimeoutError:
            if not timeout.expired():  # the sender's body has stalled
                raise
            raise ConnectionError("the gateway has left its replica") from None
        finally:
            self._head_timeouts.discard(timeout)


def _is_moving(protocol: ResponseHandler, silence_s: float) -> bool:
    """A paused replica's kernel acknowledges too, so that counts only while more is in flight."""
    if protocol.transport is None or protocol.transport.is_closing():
        return False
    peer = protocol.transport.get_extra_info("socket")
    info = peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    unacknowledged_count, data_age_ms, acknowledgement_age_ms, received_bytes = _TCP_INFO.unpack(
        info
    )
    is_receiving = received_bytes and data_age_ms < 1000 * silence_s
    is_sending = unacknowledged_count and acknowledgement_age_ms < 1000 * silence_s
    return bool(is_receiving or is_sending)
