"""A gateway process's connections to its replica."""

import asyncio
import contextlib
import io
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
from mirabel.gateway.replica_session import ReplicaSession
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.wire.boxes import UploadStatus

logger = logging.getLogger(__name__)

REPLY_TIMEOUT_S = PAUSE_DURATION_MAX_S + VIEW_INTERVAL_S
BODY_TIMEOUT_S = 30.0  # the first view has every enrolled box
FETCH_PAUSE_MAX_S = 10.0  # every box waits for one fetch, whose connection may be lost silently
PREFIX_DURATION_S = 600.0  # a cut fetch resumes from its bytes for this long
RETURN_INTERVAL_S = 30.0
_RANGE_STATUSES = (HTTPStatus.PARTIAL_CONTENT, HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)


class ReplicaLink:
    """Sends new requests to one of `urls`, and prefers the first."""

    def __init__(
        self,
        urls: Sequence[str],
        credential: str,
        create_connector: Callable[[], aiohttp.BaseConnector],
    ) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self._headers: dict[str, str] = {hdrs.AUTHORIZATION: f"Bearer {credential}"}
        self._create_connector = create_connector
        self._session = ReplicaSession(self._urls[0], create_connector())
        self._closings: dict[asyncio.Task[None], ReplicaSession] = {}
        self._has_next_view = asyncio.Event()  # set by the next view from a ready replica
        self._call_timeouts: set[asyncio.Timeout] = set()  # of the gateway's own requests
        self._last_errors: dict[str, str] = {}  # by URL, so that each is logged once
        # By path: the digest of a file whose fetch was cut, its first bytes, and their expiry.
        self._prefixes: dict[str, tuple[str, io.BytesIO, asyncio.TimerHandle]] = {}

    async def close(self) -> None:
        closings = dict(self._closings)
        for session in (self._session, *closings.values()):
            await session.close()
        for closing in closings:
            closing.cancel()
        await asyncio.gather(*closings, return_exceptions=True)

    def fail_over(self) -> None:
        """Transfers continue unless their replica is silent: they may be what has delayed it."""
        while self._call_timeouts:
            if not (timeout := self._call_timeouts.pop()).expired():
                timeout.reschedule(0)
        url = self._urls[(self._urls.index(self._session.url) + 1) % len(self._urls)]
        self._replace_session(ReplicaSession(url, self._create_connector()), PAUSE_DURATION_MAX_S)

    async def return_to_preferred_replica(self) -> None:
        """Forever. The processes of a gateway then share a replica again, and gateways spread."""
        while True:
            await asyncio.sleep(RETURN_INTERVAL_S)
            url = self._urls[0]
            if self._session.url != url and await self._is_ready(url):
                self._replace_session(ReplicaSession(url, self._create_connector()), BODY_TIMEOUT_S)

    @contextlib.asynccontextmanager
    async def send_request(
        self, method: str, path: str, headers: Mapping[str, str], body: object = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """`path` is encoded, and may have a query."""
        try:
            url = URL(self._session.url + path, encoded=True)
            async with await self._session.send_request(
                method, url, headers=headers, data=body
            ) as reply:
                yield reply
        except aiohttp.ClientError as error:
            raise ConnectionError(f"the replica did not answer: {error}") from None
        except ValueError as error:  # the client refuses some headers that the server accepts
            raise RequestError(400, "bad_request", ascii(error)) from None

    async def fetch_view(self, request: ViewRequest) -> FleetView:
        body = await self._call_replica("POST", VIEW_PATH, msgspec.msgpack.encode(request))
        view = msgspec.msgpack.decode(body, type=FleetView)
        if not view.waiting_reason:
            self._has_next_view.set()
        return view

    async def submit_reports(self, batch: bytes) -> None:
        await self._call_replica("POST", REPORTS_PATH, batch)

    async def fetch_verdicts(self, round_number: int) -> dict[str, UploadStatus]:
        body = await self._call_replica("GET", f"{VERDICTS_PATH}/{round_number}")
        return msgspec.msgpack.decode(body, type=dict[str, UploadStatus])

    async def fetch_file(self, path: str, authorization: str) -> tuple[str, Bytes]:
        """Return the digest that the replica states, and the content. A cut fetch resumes."""
        (digest, content), loop = self._take_prefix(path), asyncio.get_running_loop()
        headers: dict[str, str] = {hdrs.AUTHORIZATION: authorization}
        if content.tell():
            headers[hdrs.RANGE] = f"bytes={content.tell()}-"
        try:
            async with (
                asyncio.timeout(FETCH_PAUSE_MAX_S) as timeout,
                self.send_request("GET", path, headers) as reply,
            ):
                stated_digest = reply.headers.get(hdrs.ETAG, "").strip('"')
                if reply.status == HTTPStatus.OK:
                    digest, content = stated_digest, io.BytesIO()
                elif reply.status != HTTPStatus.PARTIAL_CONTENT or stated_digest != digest:
                    if reply.status in _RANGE_STATUSES:  # the prefix is of other content
                        content = io.BytesIO()
                    raise UnavailableError(f"the replica answered {path} with {reply.status}")
                async for chunk in reply.content.iter_any():
                    content.write(chunk)
                    if not timeout.expired():
                        timeout.reschedule(loop.time() + FETCH_PAUSE_MAX_S)
        except Exception:
            if content.tell():
                self._keep_prefix(path, digest, content)
            raise
        return digest, content.getvalue()

    def _take_prefix(self, path: str) -> tuple[str, io.BytesIO]:
        if path not in self._prefixes:
            return "", io.BytesIO()
        digest, content, expiry = self._prefixes.pop(path)
        expiry.cancel()
        return digest, content

    def _keep_prefix(self, path: str, digest: str, content: io.BytesIO) -> None:
        self._take_prefix(path)
        if len(self._prefixes) > VARIANT_COUNT_MAX:
            self._take_prefix(next(iter(self._prefixes)))
        expiry = asyncio.get_running_loop().call_later(PREFIX_DURATION_S, self._take_prefix, path)
        self._prefixes[path] = digest, content, expiry

    def _replace_session(self, session: ReplicaSession, silence_s: float) -> None:
        previous, self._session = self._session, session
        if self._has_next_view.is_set():
            self._has_next_view = asyncio.Event()
        closing = asyncio.create_task(previous.close_when_silent(silence_s, self._has_next_view))
        self._closings[closing] = previous
        closing.add_done_callback(self._closings.pop)

    async def _is_ready(self, url: str) -> bool:
        session = ReplicaSession(url, self._create_connector())
        try:
            async with (
                asyncio.timeout(REPLY_TIMEOUT_S),
                await session.send_request("GET", f"{url}/readyz") as reply,
            ):
                return reply.status == HTTPStatus.OK
        except (aiohttp.ClientError, OSError):
            return False
        finally:
            await session.close()

    async def _call_replica(self, method: str, path: str, body: bytes | None = None) -> bytes:
        """A refusal concerns the gateway's own credential, so a box must not take it for final."""
        url, loop = self._session.url, asyncio.get_running_loop()
        timeout = asyncio.timeout(REPLY_TIMEOUT_S)
        try:
            async with timeout:
                self._call_timeouts.add(timeout)
                async with self.send_request(method, path, self._headers, body) as reply:
                    if timeout in self._call_timeouts and not timeout.expired():
                        timeout.reschedule(loop.time() + BODY_TIMEOUT_S)
                    content = await reply.read()
            if reply.status < HTTPStatus.BAD_REQUEST:
                self._last_errors.pop(url, None)
                return content
            error = f"HTTP {reply.status}: {content[:500].decode(errors='replace')}"
        except (ConnectionError, TimeoutError) as cause:
            error = str(cause) or "timeout"
        finally:
            self._call_timeouts.discard(timeout)
        if path == VIEW_PATH and self._last_errors.get(url) != error:
            self._last_errors[url] = error
            logger.warning("replica_unavailable", extra={"url": url, "error": error})
        raise UnavailableError(f"the gateway's replica is unavailable: {error}")
