"""The client of the box protocol: failover between replicas, and transfers that resume."""

import asyncio
import contextlib
import logging
import random
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec

from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes
from mirabel.wire.boxes import (
    BASE_VERSION_HEADER,
    DIGEST_HEADER,
    OFFSET_HEADER,
    Directive,
    ErrorReply,
    ModelPointer,
    Receipt,
    Report,
    UploadStatus,
)

logger = logging.getLogger(__name__)

T = TypeVar("T")

REPLY_BYTES_MAX = 1 << 16
CHUNK_BYTES = 1 << 18
# A TLS handshake costs as many bytes as three reports, so an idle connection stays open.
KEEPALIVE_S = 240.0
# After a failover, a client tries its first replica this often, to rebalance the load.
REBALANCE_INTERVAL_S = 30.0
TIMEOUT_FACTOR_MAX = 8
# After a commit or a depot's start, downloads queue at a replica that has just answered. Leaving it
# would only add handshakes, so the connection and the first chunk get this multiple of the timeout.
QUEUED_DOWNLOAD_TIMEOUT_FACTOR = 5
# A replica needs this long to notice a cut connection and record what it has received.
RESUME_DELAY_S = 0.02

_NO_TIMEOUT = aiohttp.ClientTimeout()


class UnavailableError(Exception):
    """No replica answered, or the outcome is unknown. The same request may succeed later."""


class RefusedError(Exception):
    """A replica answered with a 4xx status."""

    def __init__(self, status: int, reply: ErrorReply) -> None:
        super().__init__(f"HTTP {status} {reply.code}: {reply.error}")
        self.status = status
        self.code = reply.code


class Upload(NamedTuple):
    round: int
    box_id: str
    base_version: int
    digest: str
    payload: Bytes


def create_session(
    ssl_context: ssl.SSLContext | None = None,
    socket_factory: Callable[[Any], socket.socket] | None = None,
) -> aiohttp.ClientSession:
    """Create a session that sends no optional header. Several clients may share it."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=ssl_context or True,
            limit=0,
            keepalive_timeout=KEEPALIVE_S,
            socket_factory=socket_factory,
        ),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
        auto_decompress=False,
    )


def order_replicas(box_id: str, urls: Sequence[str]) -> list[str]:
    """Give each box its own order, so that the boxes of a failed replica spread over the others."""
    return random.Random(box_id).sample(urls, len(urls))


class CoordinatorClient:
    """Stays with one replica until it fails, and then tries the others in the order of `urls`.

    `timeout_s` bounds a small request and each pause within a download. It doubles whenever every
    replica has failed, because the cause may then be the client's own slow link.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        urls: Sequence[str],
        credential: str,
        timeout_s: float = 2.0,
    ) -> None:
        self.urls = tuple(url.rstrip("/") for url in urls)
        self.credential = credential
        self._session = session
        self._base_timeout_s = timeout_s
        self._replica_index = 0
        self._failure_count = 0
        self._failover_time_s = 0.0
        self.upload_start_time_s = time.monotonic()  # of the latest `upload_update`

    @property
    def current_url(self) -> str:
        return self.urls[self._replica_index]

    @property
    def is_connected(self) -> bool:
        """Whether a request has succeeded since every replica last failed."""
        return self._failure_count < len(self.urls)

    @property
    def _timeout_s(self) -> float:
        doubling_count = min(self._failure_count // len(self.urls), TIMEOUT_FACTOR_MAX)
        return self._base_timeout_s * min(1 << doubling_count, TIMEOUT_FACTOR_MAX)

    def fail_over_from(self, url: str) -> None:
        """Move to the next replica, unless a concurrent request has already left `url`."""
        if url == self.current_url:
            self._replica_index = (self._replica_index + 1) % len(self.urls)
            self._failover_time_s = time.monotonic()

    async def send_report(self, report: Report) -> Directive:
        body = msgspec.msgpack.encode(report)

        async def post_report(url: str) -> Directive:
            async with self._request("POST", f"{url}/v1/reports", data=body) as response:
                return msgspec.msgpack.decode(await _read_reply(response), type=Directive)

        if self._replica_index and time.monotonic() > self._failover_time_s + REBALANCE_INTERVAL_S:
            self._failover_time_s = time.monotonic()
            # Concurrent transfers stay on the current replica until the first one has answered.
            with contextlib.suppress(UnavailableError):
                directive = await post_report(self.urls[0])
                self._replica_index = 0
                return directive
        return await self._try_replicas(post_report)

    async def read_current_model(self) -> ModelPointer:
        """Return the newest committed version. The read is linearizable."""
        return await self._try_replicas(lambda url: self._get(f"{url}/v1/model", ModelPointer))

    async def read_version(self, version: int) -> ModelPointer:
        path = f"/v1/versions/{version}"
        return await self._try_replicas(lambda url: self._get(url + path, ModelPointer))

    async def read_upload_status(self, upload: Upload) -> UploadStatus:
        path = _get_upload_path(upload)
        return await self._try_replicas(lambda url: self._get(url + path, UploadStatus))

    async def download_file(self, path: str, content: bytearray, bytes_max: int) -> None:
        """Append the rest of the immutable file at `path` to `content`, from any replica.

        After an `UnavailableError`, `content` is a prefix of the file, and a later call resumes.
        The caller verifies the digest.
        """

        async def download_rest(url: str) -> None:
            while True:
                size_before = len(content)
                try:
                    return await self._append_download(url + path, content, bytes_max)
                except UnavailableError:
                    if len(content) <= size_before:
                        raise

        await self._try_replicas(download_rest)

    async def upload_update(self, upload: Upload, expected_s: float = 0.0) -> Receipt:
        """Retry `upload` until it gets a receipt or a `RefusedError`. The caller sets a timeout.

        Once an attempt has taken longer than `expected_s`, its replica's health is probed. If the
        probe fails, another replica gets an attempt too. The first one continues, since an
        overloaded replica may be about to answer it.
        """
        self.upload_start_time_s = time.monotonic()
        outcome: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        attempts: dict[str, asyncio.Task[None]] = {}

        async def run_attempt(url: str) -> None:
            try:
                receipt = await self._upload_to_replica(url, upload)
            except UnavailableError as error:
                logger.debug("upload_attempt_failed", extra={"error": str(error)})
                self._record_failure(url)
            except Exception as error:
                if not outcome.done():
                    outcome.set_exception(error)
            else:
                if not outcome.done():
                    outcome.set_result(receipt)

        async def start_attempts() -> None:
            for backoff_s in generate_backoffs(0.02, 0.5):
                url = self.current_url
                is_running = url in attempts and not attempts[url].done()
                # During an outage, a probe costs far fewer bytes than a refused update.
                if not is_running and (self.is_connected or await self._check_health(url)):
                    attempts[url] = asyncio.create_task(run_attempt(url))
                if url in attempts:
                    await self._wait_while_healthy(url, attempts[url], expected_s)
                # Thousands of boxes that probe twice a second would slow a replica's recovery.
                factor = (time.monotonic() - self.upload_start_time_s) / self._base_timeout_s
                factor = 1 if self.is_connected else min(max(factor, 1), TIMEOUT_FACTOR_MAX)
                await asyncio.sleep(factor * backoff_s)

        starter = asyncio.create_task(start_attempts())
        try:
            return await outcome
        finally:
            for task in (starter, *attempts.values()):
                task.cancel()

    async def put_update(self, url: str, upload: Upload, offset: int = 0) -> Receipt:
        """Make one attempt on the replica at `url`. The caller sets a timeout."""
        headers = {
            DIGEST_HEADER: upload.digest,
            BASE_VERSION_HEADER: str(upload.base_version),
            "Content-Length": str(len(upload.payload) - offset),
        }
        if offset:
            headers[OFFSET_HEADER] = str(offset)
        async with self._request(
            "PUT",
            url + _get_upload_path(upload),
            headers,
            timeout=aiohttp.ClientTimeout(connect=self._timeout_s),
            data=_split_chunks(memoryview(upload.payload)[offset:]),
            middlewares=(_prevent_automatic_retry,),
        ) as response:
            receipt = msgspec.json.decode(await _read_reply(response), type=Receipt)
        if receipt != Receipt(upload.round, upload.box_id, upload.digest):
            raise UnavailableError(f"{url} sent a receipt for another update: {receipt}")
        self._failure_count = 0
        return receipt

    async def _upload_to_replica(self, url: str, upload: Upload) -> Receipt:
        """Resume after each cut connection, for as long as the replica gains bytes."""
        offset = 0
        while True:
            try:
                return await self.put_update(url, upload, offset)
            except RefusedError as error:
                if error.status != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE or offset == 0:
                    raise
                raise UnavailableError(f"{url} has dropped the partial upload") from None
            except UnavailableError as error:
                # A timeout or a 5xx status blames the replica, not the link.
                if not isinstance(error.__cause__, aiohttp.ClientError):
                    raise
                await asyncio.sleep(RESUME_DELAY_S)
                if (received_bytes := await self._read_received_bytes(url, upload)) <= offset:
                    raise
                offset = received_bytes

    async def _wait_while_healthy(
        self, url: str, attempt: asyncio.Task[None], expected_s: float
    ) -> None:
        # Socket buffers hide an upload's progress, so no timeout on the PUT itself can tell a
        # slow link from a hung replica. A request on a second connection can.
        while True:
            # Each probe may cost an overloaded replica a handshake, so the intervals double.
            age_s = time.monotonic() - self.upload_start_time_s
            wait_s = max(expected_s, age_s) + self._base_timeout_s / 2
            await asyncio.wait([attempt], timeout=wait_s)
            if attempt.done() or not await self._check_health(url):
                return

    async def _check_health(self, url: str) -> bool:
        try:
            async with self._request("GET", f"{url}/v1/health") as response:
                await _read_reply(response)
        except (UnavailableError, RefusedError):
            self._record_failure(url)
            return False
        return True

    async def _read_received_bytes(self, url: str, upload: Upload) -> int:
        with contextlib.suppress(UnavailableError, RefusedError):
            status = await self._get(url + _get_upload_path(upload), UploadStatus)
            if status.digest in (None, upload.digest):
                return min(status.received_bytes, len(upload.payload))
        return 0

    async def _append_download(self, url: str, content: bytearray, bytes_max: int) -> None:
        headers = {"Range": f"bytes={len(content)}-"} if content else {}
        # aiohttp 3.14 can leave its `sock_read` timer running after a large body. It then fails the
        # next request on that connection, so the timeout for a pause is kept here.
        queue_timeout_s = QUEUED_DOWNLOAD_TIMEOUT_FACTOR * self._base_timeout_s
        pause = asyncio.timeout(max(queue_timeout_s, self._timeout_s))

        def restart_timeout() -> None:
            if not pause.expired():
                pause.reschedule(asyncio.get_running_loop().time() + self._timeout_s)

        try:
            async with pause, self._request("GET", url, headers, _NO_TIMEOUT) as response:
                if response.status != HTTPStatus.PARTIAL_CONTENT:
                    content.clear()
                if len(content) + (response.content_length or 0) > bytes_max:
                    raise UnavailableError(f"{url} exceeds the limit of {bytes_max} bytes")
                await _append_body(response, content, bytes_max, restart_timeout)
        except TimeoutError:
            raise UnavailableError(f"GET {url}: timeout") from None

    async def _try_replicas(self, send: Callable[[str], Awaitable[T]]) -> T:
        """Call `send` on each replica in turn. A 404 is final only if no replica has the item."""
        errors: list[Exception] = []
        for url in self.urls[self._replica_index :] + self.urls[: self._replica_index]:
            try:
                result = await send(url)
            except RefusedError as error:
                if error.status != HTTPStatus.NOT_FOUND:
                    raise
                errors.append(error)
            except UnavailableError as error:
                self._record_failure(url)
                errors.append(error)
            else:
                self._failure_count = 0
                return result
        refusal = next((error for error in errors if isinstance(error, RefusedError)), None)
        raise refusal or UnavailableError("; ".join(sorted(map(str, errors))))

    def _record_failure(self, url: str) -> None:
        self._failure_count += 1
        self.fail_over_from(url)

    async def _get(self, url: str, reply_type: type[T]) -> T:
        async with self._request("GET", url) as response:
            return msgspec.json.decode(await _read_reply(response), type=reply_type)

    @contextlib.asynccontextmanager
    async def _request(
        self,
        method: str,
        url: str,
        headers: dict[str, str] | None = None,
        timeout: aiohttp.ClientTimeout | None = None,
        **options: Any,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Yield a 2xx response, and turn every failure into one of this module's two errors."""
        try:
            async with self._session.request(
                method,
                url,
                headers={"Authorization": f"Bearer {self.credential}", **(headers or {})},
                timeout=timeout or aiohttp.ClientTimeout(total=self._timeout_s),
                allow_redirects=False,
                **options,
            ) as response:
                if response.status not in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
                    raise await _read_error(response)
                yield response
        except TimeoutError:
            raise UnavailableError(f"{method} {url}: timeout") from None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(f"{method} {url}: {error!r}") from error


def _get_upload_path(upload: Upload) -> str:
    return f"/v1/rounds/{upload.round}/updates/{upload.box_id}"


async def _split_chunks(content: memoryview) -> AsyncIterator[memoryview]:
    """Bound what the transport copies into its write buffer."""
    for offset in range(0, len(content), CHUNK_BYTES):
        yield content[offset : offset + CHUNK_BYTES]


async def _prevent_automatic_retry(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp repeats a PUT after these two errors, which would send every byte again."""
    try:
        return await handler(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(repr(error)) from error


async def _append_body(
    response: aiohttp.ClientResponse,
    content: bytearray,
    bytes_max: int,
    on_chunk: Callable[[], None] = lambda: None,
) -> None:
    async for chunk in response.content.iter_any():
        on_chunk()
        if len(content) + len(chunk) > bytes_max:
            content.clear()
            raise UnavailableError(f"{response.url} exceeds the limit of {bytes_max} bytes")
        content += chunk


async def _read_reply(response: aiohttp.ClientResponse) -> bytearray:
    content = bytearray()
    await _append_body(response, content, REPLY_BYTES_MAX)
    return content


async def _read_error(response: aiohttp.ClientResponse) -> Exception:
    try:
        reply = msgspec.json.decode(await _read_reply(response), type=ErrorReply)
    except msgspec.DecodeError:
        reply = ErrorReply("http_error", response.reason or "")
    is_transient = response.status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
    if 400 <= response.status < 500 and not is_transient:
        return RefusedError(response.status, reply)
    return UnavailableError(f"{response.url}: HTTP {response.status} {reply.code}: {reply.error}")
