"""A gateway process's connections to its replica."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp import hdrs
from yarl import URL

from mirabel.common.files import Bytes
from mirabel.coordinator.api.gateway_messages import (
    REPORTS_PATH,
    VERDICTS_PATH,
    VIEW_INTERVAL_S,
    VIEW_PATH,
    FleetView,
    ViewRequest,
)
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.replication.health import PAUSE_DURATION_MAX_S
from mirabel.coordinator.transport.transfers import create_session
from mirabel.wire.boxes import UploadStatus

logger = logging.getLogger(__name__)

REPLY_TIMEOUT_S = PAUSE_DURATION_MAX_S + VIEW_INTERVAL_S
BODY_TIMEOUT_S = 30.0  # the first view has every enrolled box
FETCH_PAUSE_MAX_S = 10.0  # every box waits for one fetch, whose connection may be lost silently


class ReplicaLink:
    """Stays with one of `urls` until `fail_over`."""

    def __init__(
        self,
        urls: Sequence[str],
        credential: str,
        create_connector: Callable[[], aiohttp.BaseConnector],
    ) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self._headers: dict[str, str] = {hdrs.AUTHORIZATION: f"Bearer {credential}"}
        self._create_connector = create_connector
        self._session = create_session(create_connector())
        self._closings: set[asyncio.Task[None]] = set()
        self._head_timeouts: set[asyncio.Timeout] = set()  # of the requests that await a reply
        self._last_errors: dict[str, str] = {}  # by URL, so that each is logged once

    async def close(self) -> None:
        await asyncio.gather(self._session.close(), *self._closings)

    def fail_over(self) -> None:
        """This ends the requests in progress, which a silent replica would hold for ever."""
        self._urls.append(self._urls.pop(0))
        while self._head_timeouts:  # closing the session would miss those that are connecting
            self._head_timeouts.pop().reschedule(0)
        session, self._session = self._session, create_session(self._create_connector())
        self._closings.add(closing := asyncio.create_task(session.close()))
        closing.add_done_callback(self._closings.remove)

    @contextlib.asynccontextmanager
    async def send_request(
        self, method: str, path: str, headers: Mapping[str, str], body: object = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """`path` is encoded, and may have a query."""
        try:
            url = URL(self._urls[0] + path, encoded=True)
            async with self._end_at_failover():
                reply = await self._session.request(
                    method, url, headers=headers, data=body, allow_redirects=False
                )
            async with reply:
                yield reply
        except aiohttp.ClientError as error:
            raise ConnectionError(f"the replica did not answer: {error}") from None
        except ValueError as error:  # the client refuses some headers that the server accepts
            raise RequestError(400, "bad_request", ascii(error)) from None

    async def fetch_view(self, request: ViewRequest) -> FleetView:
        body = await self._call_replica("POST", VIEW_PATH, msgspec.msgpack.encode(request))
        return msgspec.msgpack.decode(body, type=FleetView)

    async def submit_reports(self, batch: bytes) -> None:
        await self._call_replica("POST", REPORTS_PATH, batch)

    async def fetch_verdicts(self, round_number: int) -> dict[str, UploadStatus]:
        body = await self._call_replica("GET", f"{VERDICTS_PATH}/{round_number}")
        return msgspec.msgpack.decode(body, type=dict[str, UploadStatus])

    async def fetch_file(self, path: str, authorization: str) -> tuple[str, Bytes]:
        chunks, loop = [], asyncio.get_running_loop()
        async with (
            asyncio.timeout(FETCH_PAUSE_MAX_S) as timeout,
            self.send_request("GET", path, {hdrs.AUTHORIZATION: authorization}) as reply,
        ):
            async for chunk in reply.content.iter_any():
                chunks.append(chunk)
                if not timeout.expired():
                    timeout.reschedule(loop.time() + FETCH_PAUSE_MAX_S)
        return reply.headers.get(hdrs.ETAG, "").strip('"'), b"".join(chunks)

    @contextlib.asynccontextmanager
    async def _end_at_failover(self) -> AsyncIterator[None]:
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

    async def _call_replica(self, method: str, path: str, body: bytes | None = None) -> bytes:
        """A refusal concerns the gateway's own credential, so a box must not take it for final."""
        url, loop = self._urls[0], asyncio.get_running_loop()
        try:
            async with (
                asyncio.timeout(REPLY_TIMEOUT_S) as timeout,
                self.send_request(method, path, self._headers, body) as reply,
            ):
                if not timeout.expired():
                    timeout.reschedule(loop.time() + BODY_TIMEOUT_S)
                content = await reply.read()
            if reply.status < HTTPStatus.BAD_REQUEST:
                self._last_errors.pop(url, None)
                return content
            error = f"HTTP {reply.status}: {content[:500].decode(errors='replace')}"
        except (ConnectionError, TimeoutError) as cause:
            error = str(cause) or "timeout"
        if path == VIEW_PATH and self._last_errors.get(url) != error:
            self._last_errors[url] = error
            logger.warning("replica_unavailable", extra={"url": url, "error": error})
        raise UnavailableError(f"the gateway's replica is unavailable: {error}")
