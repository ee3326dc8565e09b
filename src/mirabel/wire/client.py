"""The client of the box protocol: failover between replicas, and transfers that resume."""

import asyncio
import contextlib
import email.utils
import itertools
import logging
import math
import random
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec

from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes
from mirabel.wire.attested_models import AttestedPointer, ModelVerifier
from mirabel.wire.boxes import (
    BASE_VERSION_HEADER,
    DEFERRED_RECEIPT_HEADER,
    DIGEST_HEADER,
    INTERIM_REPLIES_HEADER,
    OFFSET_HEADER,
    RETRY_DELAY_HEADER,
    CountedLabels,
    Directive,
    ErrorReply,
    Health,
    ModelPointer,
    Receipt,
    Report,
    UploadStatus,
)
from mirabel.wire.resolver import LastAddressResolver
from mirabel.wire.stream import FRAME_BYTES_MAX, STREAM_PATH, Frame, Stream
from mirabel.wire.upload_connection import Progress, UploadBody, UploadConnection

logger = logging.getLogger(__name__)

T = TypeVar("T")

REPLY_BYTES_MAX = 1 << 16
# A TLS handshake costs as many bytes as three reports, so an idle connection stays open.
KEEPALIVE_S = 240.0
# After a failover, a client tries its first replica this often, to rebalance the load.
REBALANCE_INTERVAL_S = 30.0
TIMEOUT_FACTOR_MAX = 8
# A request on a new TLS connection takes three round trips.
SLOW_LINK_TIMEOUT_FACTOR = 4
# After a commit or a depot's start, downloads queue at a replica that has just answered. Leaving it
# would only add handshakes, so the connection and the first chunk get this multiple of the timeout.
QUEUED_DOWNLOAD_TIMEOUT_FACTOR = 5
# A replica needs this long to notice a cut connection and record what it has received.
RESUME_DELAY_S = 0.02
RETRY_DELAY_MIN_S = 0.5  # a shorter one is not worth its header
# An upload returns this often to a replica that has a part of it, unless that part grows.
RETURN_COUNT_MAX = 3
# A replica shows received bytes up to 2 s late. A connection that has moved none for this multiple
# of the timeout, although the replica answers on another, is dead.
DEAD_CONNECTION_TIMEOUT_FACTOR = 1.5
# In an outage, an upload probes a majority of the replicas within this time, and so a member of any
# quorum. A round waits only `FAILOVER_DURATION_S` after a quorum's return.
MAJORITY_PROBE_DURATION_S = 5.0
CONGESTED_ROUND_TRIP_S = 0.25  # an overdue upload with a longer one looks for a faster replica

_SUCCESS_STATUSES = (HTTPStatus.OK, HTTPStatus.ACCEPTED, HTTPStatus.PARTIAL_CONTENT)
_DIRECTIVE_DECODER = msgspec.msgpack.Decoder(Directive)
_NO_TIMEOUT = aiohttp.ClientTimeout()


class UnavailableError(Exception):
    """No replica answered, or the outcome is unknown. The same request may succeed later."""


class ReplicaFailedError(UnavailableError):
    """A replica answered that it cannot serve the request, so the link is not at fault."""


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


@dataclass
class _Attempt:
    """The state of one upload on one replica, across its connections."""

    url: str
    task: asyncio.Task[None] | None = None
    connection: UploadConnection = field(default_factory=UploadConnection)
    offset: int = 0
    may_resume: bool = True
    return_count: int = 0
    congestion_probe_count: int = 0
    is_unauthorized: bool = False
    start_time_s: float = 0.0  # of `task`
    stalled_bytes: int | None = None  # transferred at the latest stall, unless it was then overdue

    @property
    def is_running(self) -> bool:
        return self.task is not None and not self.task.done()

    @property
    def is_resumable(self) -> bool:
        return self.may_resume and self.connection.was_opened

    @property
    def has_stall_ended(self) -> bool:
        transferred_bytes = self.connection.read_progress().transferred_bytes
        return self.stalled_bytes is not None and transferred_bytes > self.stalled_bytes


def create_session(
    ssl_context: ssl.SSLContext | None = None,
    socket_factory: Callable[[Any], socket.socket] | None = None,
) -> aiohttp.ClientSession:
    """Create a session that sends no optional header. Several clients may share it."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=ssl_context or True,
            resolver=LastAddressResolver(),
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
    replica has failed, because the cause may then be the client's own slow link. If a reply then
    takes longer than `timeout_s`, the timeout follows the fastest reply from that one on.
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
        self._slow_reply_s = 0.0  # the shortest since one exceeded `timeout_s`
        self.upload_start_time_s = time.monotonic()  # of the latest `upload_update`
        self._upload_progress_time_s = self.upload_start_time_s
        self._upload_stall_s = 0.0  # before `_upload_progress_time_s`
        self.needs_directive = False  # whether a suspended upload waits for a report's reply
        self.on_coordinator_time: Callable[[float], None] = lambda wall_time_s: None
        self.model_verifier: ModelVerifier | None = None
        self.streams: dict[str, Stream] = {}  # by URL; a `StreamKeeper` opens them
        self._probe_interval_s = MAJORITY_PROBE_DURATION_S / (len(self.urls) // 2 + 1)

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
        factor = min(1 << doubling_count, TIMEOUT_FACTOR_MAX)
        return max(factor * self._base_timeout_s, self._link_timeout_s)

    @property
    def _link_timeout_s(self) -> float:
        timeout_s = max(SLOW_LINK_TIMEOUT_FACTOR * self._slow_reply_s, self._base_timeout_s)
        return min(timeout_s, TIMEOUT_FACTOR_MAX * self._base_timeout_s)

    def fail_over_from(self, url: str) -> None:
        """Move to the next replica, unless a concurrent request has already left `url`."""
        if url == self.current_url:
            self._replica_index = (self._replica_index + 1) % len(self.urls)
            self._failover_time_s = time.monotonic()

    async def send_report(self, report: Report) -> Directive:
        if self.model_verifier and self.model_verifier.version < (report.witness_version or 0):
            # That makes the gateway send the attestation.
            report = msgspec.structs.replace(report, witness_version=self.model_verifier.version)
        body = msgspec.msgpack.encode(report)

        async def post_report(url: str) -> Directive:
            reply = bytearray()
            if await self._send_on_stream(url, Frame.REPORT, body, reply, REPLY_BYTES_MAX):
                try:
                    return self.decode_directive(reply)
                except msgspec.DecodeError as error:
                    raise UnavailableError(f"{url}{STREAM_PATH}: {error!r}") from error
            async with self._request("POST", f"{url}/v1/reports", data=body) as response:
                return self.decode_directive(await _read_reply(response))

        async def post_hedged_report(url: str) -> Directive:
            return (await self._send_hedged(post_report, url, lambda: self.needs_directive))[1]

        if self._replica_index and time.monotonic() > self._failover_time_s + REBALANCE_INTERVAL_S:
            self._failover_time_s = time.monotonic()
            # Concurrent transfers stay on the current replica until the first one has answered.
            with contextlib.suppress(UnavailableError, RefusedError):
                directive = await post_report(self.urls[0])
                self._replica_index = 0
                return directive
        return await self._try_replicas(post_hedged_report)

    def decode_directive(self, content: Bytes) -> Directive:
        """Every directive passes through this, whether it is a reply or was pushed."""
        directive = _DIRECTIVE_DECODER.decode(content)
        if self.model_verifier:
            self.model_verifier.check_pointer(directive.model, directive.attestation)
        return directive

    async def connect_stream(self, url: str) -> aiohttp.ClientWebSocketResponse:
        """It takes over the idle connection to `url`, if there is one."""
        try:
            async with asyncio.timeout(QUEUED_DOWNLOAD_TIMEOUT_FACTOR * self._timeout_s):
                return await self._session.ws_connect(
                    url + STREAM_PATH,
                    headers={"Authorization": f"Bearer {self.credential}"},
                    timeout=aiohttp.ClientWSTimeout(ws_close=0),
                    max_msg_size=FRAME_BYTES_MAX,
                )
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"GET {url}{STREAM_PATH}: {error!r}") from error

    async def read_current_model(self) -> ModelPointer:
        """Return the newest committed version. The read is linearizable.

        A box reads it as it boots, perhaps with a whole depot, whose handshakes then queue. So an
        overdue request continues while the next replica gets one too.
        """

        async def read_pointer(url: str) -> ModelPointer:
            timeout_s = max(QUEUED_DOWNLOAD_TIMEOUT_FACTOR * self._base_timeout_s, self._timeout_s)
            timeout = aiohttp.ClientTimeout(total=timeout_s)
            async with self._request("GET", f"{url}/v1/model", timeout=timeout) as response:
                reply = msgspec.json.decode(await _read_reply(response), type=AttestedPointer)
                pointer = ModelPointer(*msgspec.structs.astuple(reply)[:-1])
                if self.model_verifier:
                    self.model_verifier.check_pointer(pointer, reply.attestation)
                return pointer

        async def read_hedged_pointer(url: str) -> ModelPointer:
            return (await self._hedge_request(read_pointer, url, self._link_timeout_s))[1]

        return await self._try_replicas(read_hedged_pointer)

    async def read_version(self, version: int) -> ModelPointer:
        path = f"/v1/versions/{version}"
        return await self._try_replicas(lambda url: self._get(url + path, ModelPointer))

    async def read_upload_status(self, upload: Upload) -> UploadStatus:
        path = _get_upload_path(upload)
        return await self._try_replicas(lambda url: self._get(url + path, UploadStatus))

    async def read_counted_labels(self, after_round: int) -> CountedLabels:
        """A gateway or replica of 0.7.0 or earlier refuses this."""
        path = f"/v1/label-marks/{after_round}"
        return await self._try_replicas(lambda url: self._get(url + path, CountedLabels))

    async def download_file(self, path: str, content: bytearray, bytes_max: int) -> None:
        """Append the rest of the immutable file at `path` to `content`, from any replica.

        After an `UnavailableError`, `content` is a prefix of the file, and a later call resumes.
        The caller verifies the digest.
        """

        async def download_rest(url: str) -> None:
            while True:
                size_before = len(content)
                try:
                    is_streamed = path.startswith("/v1/deltas/") and not content
                    if is_streamed and await self._send_on_stream(
                        url, Frame.DOWNLOAD, path.encode(), content, bytes_max
                    ):
                        return None
                    return await self._append_download(url + path, content, bytes_max)
                except UnavailableError:
                    if len(content) <= size_before:
                        raise

        await self._try_replicas(download_rest)

    async def upload_update(self, upload: Upload, expected_s: float = 0.0) -> Receipt | None:
        """Retry `upload` until it is accepted, or raise `RefusedError`. The caller sets a timeout.

        Return `None` while the round is undecided: the replicas may still lose or omit the update.

        Once an attempt stalls or takes longer than `expected_s`, its replica's health is probed. If
        the probe fails, another replica gets an attempt too. The first one continues, since an
        overloaded replica may be about to answer it.
        """
        self.upload_start_time_s = self._upload_progress_time_s = time.monotonic()
        self._upload_stall_s = 0.0
        outcome: asyncio.Future[Receipt | None] = asyncio.get_running_loop().create_future()
        attempts = {url: _Attempt(url) for url in self.urls}

        async def run_attempt(attempt: _Attempt) -> None:
            try:
                receipt = await self._upload_to_replica(attempt, upload)
            except UnavailableError as error:
                logger.debug("upload_attempt_failed", extra={"error": str(error)})
                attempt.may_resume &= not isinstance(error, ReplicaFailedError)
                self._record_failure(attempt.url)
            except Exception as error:
                if isinstance(error, RefusedError) and error.status == HTTPStatus.UNAUTHORIZED:
                    attempt.is_unauthorized, attempt.may_resume = True, False
                    if 2 * sum(item.is_unauthorized for item in attempts.values()) <= len(attempts):
                        return
                if not outcome.done():
                    outcome.set_exception(error)
            else:
                if not outcome.done():
                    outcome.set_result(receipt)

        async def start_attempts() -> None:
            latest = attempts[self.current_url]
            for backoff_s in generate_backoffs(0.02, 0.5):
                attempt = await self._select_attempt(attempts[self.current_url], latest)
                if outcome.done():  # a probe that times out as it is cancelled hides the latter
                    return
                if latest.has_stall_ended:  # its own bytes may have delayed the probes
                    attempt = latest
                if attempt is not None:
                    if not attempt.is_running:
                        attempt.start_time_s = time.monotonic()
                        attempt.task = asyncio.create_task(run_attempt(attempt))
                    await self._wait_while_healthy(latest := attempt, upload, expected_s)
                # Thousands of boxes that probe twice a second would slow a replica's recovery.
                factor = (time.monotonic() - self.upload_start_time_s) / self._base_timeout_s
                factor = 1 if self.is_connected else min(max(factor, 1), TIMEOUT_FACTOR_MAX)
                await asyncio.sleep(min(factor * backoff_s, self._probe_interval_s))

        async def watch_progress() -> None:
            latest = dict.fromkeys(attempts, Progress())
            while True:
                await asyncio.sleep(self._base_timeout_s / 4)
                has_sent = has_received = False
                for url, attempt in attempts.items():
                    if (progress := attempt.connection.read_progress()).transferred_bytes:
                        previous, latest[url] = latest[url], progress
                        has_sent |= progress.acknowledged_bytes != previous.acknowledged_bytes
                        has_received |= progress.transferred_bytes != previous.transferred_bytes
                # An interim reply alone means that the upload waits for the replica, not the link.
                if has_sent or has_received:
                    self._record_upload_progress(was_waiting=not has_sent)

        starter = asyncio.create_task(start_attempts())
        watcher = asyncio.create_task(watch_progress())
        try:
            done, _ = await asyncio.wait(
                (outcome, starter, watcher), return_when=asyncio.FIRST_COMPLETED
            )
            if not outcome.done():
                done.pop().result()  # raises, since neither task returns before the outcome
            return outcome.result()
        finally:
            outcome.cancel()
            starter.cancel()
            watcher.cancel()
            for attempt in attempts.values():
                if attempt.task is not None:
                    attempt.task.cancel()
                    attempt.connection.abort()

    async def wait_for_receipt(self, upload: Upload, interval_s: float) -> Receipt:
        """Poll for an accepted update's verdict, and send it again if the replicas have lost it.

        The agent does the same on its directives. Raise `RefusedError` if the manifest omits it.
        """
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self.read_upload_status(upload)
                if receipt := find_receipt(upload, status):
                    return receipt
                if status.state != "stored" and (receipt := await self.upload_update(upload)):
                    return receipt
            await asyncio.sleep(interval_s)

    def measure_upload_s(self) -> float:
        """Return the latest `upload_update`'s duration, without the replica's waits and outages."""
        self._record_upload_progress()
        return self._upload_progress_time_s - self.upload_start_time_s - self._upload_stall_s

    def _record_upload_progress(self, was_waiting: bool = False) -> None:
        now_s = time.monotonic()
        if (stall_s := now_s - self._upload_progress_time_s) > self._base_timeout_s or was_waiting:
            self._upload_stall_s += stall_s
        self._upload_progress_time_s = now_s

    async def put_update(
        self, url: str, upload: Upload, offset: int = 0, connection: UploadConnection | None = None
    ) -> Receipt | None:
        """Make one attempt on the replica at `url`. The caller sets a timeout."""
        headers = {
            DIGEST_HEADER: upload.digest,
            BASE_VERSION_HEADER: str(upload.base_version),
            INTERIM_REPLIES_HEADER: "1",
            DEFERRED_RECEIPT_HEADER: "1",
            "Content-Length": str(len(upload.payload) - offset),
        }
        if offset:
            headers[OFFSET_HEADER] = str(offset)
        connection = connection or UploadConnection()
        if connection.retry_delay_s >= RETRY_DELAY_MIN_S:
            headers[RETRY_DELAY_HEADER] = str(round(1000 * connection.retry_delay_s))
        try:
            async with self._request(
                "PUT",
                url + _get_upload_path(upload),
                headers,
                timeout=aiohttp.ClientTimeout(connect=self._timeout_s),
                data=UploadBody(memoryview(upload.payload)[offset:], connection),
                middlewares=(_prevent_automatic_retry,),
            ) as response:
                content = await _read_reply(response)
                is_deferred = response.status == HTTPStatus.ACCEPTED
                receipt = None if is_deferred else msgspec.json.decode(content, type=Receipt)
        except UnavailableError:
            connection.abort()  # or the kernel would keep sending the rest of the body
            raise
        finally:
            connection.detach_transport()
        if receipt not in (None, Receipt(upload.round, upload.box_id, upload.digest)):
            raise ReplicaFailedError(f"{url} sent a receipt for another update: {receipt}")
        self._failure_count = 0
        return receipt

    async def _select_attempt(self, current: _Attempt, latest: _Attempt) -> _Attempt | None:
        """Return the attempt to run or watch next. `current` is that on the current replica."""
        may_return = (
            latest is not current and latest.is_resumable and latest.return_count < RETURN_COUNT_MAX
        )
        if current.is_unauthorized:
            self.fail_over_from(current.url)
            return None
        if current.is_running or (self.is_connected and not may_return):
            return current
        # During an outage, a probe costs far fewer bytes than a refused update.
        started_s = time.monotonic()
        if not await self._check_health(current.url):
            return None
        if may_return:
            # The link works again. If it was at fault, the latest replica answers about as fast.
            timeout_s = self._base_timeout_s / 8 + 3 * (time.monotonic() - started_s)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    if await self._check_health(latest.url):
                        latest.return_count += not latest.is_running
                        self._replica_index = self.urls.index(latest.url)
                        return latest
        return current

    async def _upload_to_replica(self, attempt: _Attempt, upload: Upload) -> Receipt | None:
        """Resume after each cut connection, for as long as the replica gains bytes."""
        if attempt.is_resumable:
            await self._advance_offset(attempt, upload)
        else:
            attempt.offset = 0
        while True:
            attempt.may_resume = True
            attempt.connection.retry_delay_s = time.monotonic() - self.upload_start_time_s
            try:
                return await self.put_update(
                    attempt.url, upload, attempt.offset, attempt.connection
                )
            except RefusedError as error:
                if error.status != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE or not attempt.offset:
                    raise
                raise ReplicaFailedError(f"{attempt.url} has dropped the partial upload") from None
            except UnavailableError as error:
                if isinstance(error, ReplicaFailedError) or not attempt.is_resumable:
                    raise
                await asyncio.sleep(RESUME_DELAY_S)
                if not await self._advance_offset(attempt, upload):
                    raise

    async def _advance_offset(self, attempt: _Attempt, upload: Upload) -> bool:
        """Return whether the replica has gained bytes since the previous call."""
        previous_offset = attempt.offset
        attempt.offset = await self._read_received_bytes(attempt.url, upload)
        attempt.may_resume = attempt.offset > 0
        if attempt.offset > previous_offset:
            attempt.return_count = 0
        return attempt.offset > previous_offset

    async def _wait_while_healthy(
        self, attempt: _Attempt, upload: Upload, expected_s: float
    ) -> None:
        # No timeout on the PUT itself can tell a queue from a hung replica or a dead connection.
        # A request on a second connection can.
        stall_timeout_s = self._base_timeout_s / 2
        previous_counts = None
        while await self._wait_for_probe_time(attempt, stall_timeout_s, expected_s):
            if await self._leave_congested_replica(attempt):
                return
            if not (health := await self._probe_during_attempt(attempt)):
                return
            progress, counts = attempt.connection.read_progress(), None
            if progress.transferred_bytes and not health.has_upload_backlog:
                with contextlib.suppress(UnavailableError):
                    received_bytes = await self._read_received_bytes(attempt.url, upload)
                    counts = (attempt.connection.read_progress().transferred_bytes, received_bytes)
            dead_timeout_s = DEAD_CONNECTION_TIMEOUT_FACTOR * self._link_timeout_s
            if progress.silence_s > dead_timeout_s or (counts and counts == previous_counts):
                attempt.connection.abort()
            previous_counts = counts
            # Each probe may cost an overloaded replica a handshake, so the intervals double.
            stall_timeout_s = dead_timeout_s if counts else 2 * stall_timeout_s

    async def _probe_during_attempt(self, attempt: _Attempt) -> Health | None:
        """Return `None` as soon as the probe fails or `attempt` ends."""
        probe = asyncio.create_task(self._check_health(attempt.url))
        try:
            await asyncio.wait([probe, attempt.task or probe], return_when=asyncio.FIRST_COMPLETED)
            return probe.result() if probe.done() else None
        finally:
            probe.cancel()

    async def _leave_congested_replica(self, attempt: _Attempt) -> bool:
        """Move to the next replica if it answers within one round trip of a slow `attempt`.

        The queue is then on the replica's link. On the box's own, it would delay every replica.
        """
        progress = attempt.connection.read_progress()
        # A queue that has just filled delays every acknowledgement, so the estimate is still short.
        # A pooled connection's silence includes its idle time.
        age_s = math.inf if attempt.offset else time.monotonic() - attempt.start_time_s
        is_unacknowledged = 0 < min(progress.silence_s, age_s) < self._base_timeout_s
        round_trip_s = max(progress.round_trip_s, 2 * CONGESTED_ROUND_TRIP_S * is_unacknowledged)
        url = self.urls[(self.urls.index(attempt.url) + 1) % len(self.urls)]
        if round_trip_s > CONGESTED_ROUND_TRIP_S and url != attempt.url == self.current_url:
            with contextlib.suppress(TimeoutError, UnavailableError, RefusedError):
                async with asyncio.timeout(round_trip_s):
                    await self._get(f"{url}/v1/health", Health)
                self.fail_over_from(attempt.url)
                attempt.return_count = RETURN_COUNT_MAX  # its queue drains once boxes have left
                return True
        return False

    async def _wait_for_probe_time(
        self, attempt: _Attempt, stall_timeout_s: float, expected_s: float
    ) -> bool:
        """Return `False` once the attempt ends, or stalls on a replica that the client has left."""
        progress_time_s = now_s = time.monotonic()
        margin_s = self._base_timeout_s / 2
        overdue_time_s = now_s + max(expected_s, now_s - self.upload_start_time_s) + margin_s
        transferred_bytes = attempt.connection.read_progress().transferred_bytes
        while attempt.task and not (await asyncio.wait([attempt.task], timeout=margin_s / 2))[0]:
            now_s, previous_bytes = time.monotonic(), transferred_bytes
            transferred_bytes = attempt.connection.read_progress().transferred_bytes
            if transferred_bytes != previous_bytes:
                progress_time_s = now_s
            is_overdue = now_s >= attempt.start_time_s + expected_s + margin_s
            attempt.stalled_bytes = None if is_overdue else transferred_bytes
            if attempt.url != self.current_url and now_s >= progress_time_s + margin_s:
                break
            is_congested = attempt.connection.read_progress().round_trip_s > CONGESTED_ROUND_TRIP_S
            if is_overdue and is_congested and attempt.congestion_probe_count < RETURN_COUNT_MAX:
                attempt.congestion_probe_count += 1
                return True
            if now_s >= min(overdue_time_s, progress_time_s + stall_timeout_s):
                return True
        return False

    async def _check_health(self, url: str) -> Health | None:
        try:
            healthy_url, health = await self._send_hedged(
                lambda item: self._get(f"{item}/v1/health", Health), url
            )
        except (UnavailableError, RefusedError):
            self._record_failure(url)
            return None
        return health if healthy_url == url else None

    async def _read_received_bytes(self, url: str, upload: Upload) -> int:
        with contextlib.suppress(RefusedError):
            status = await self._get(url + _get_upload_path(upload), UploadStatus)
            if status.digest == upload.digest and status.state != "partial":
                return len(upload.payload)  # only the reply was lost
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

    async def _send_on_stream(
        self, url: str, kind: Frame, payload: bytes, content: bytearray, bytes_max: int
    ) -> bool:
        """Append the answer to `content`. Return `False` if the request should use HTTP instead."""
        if (stream := self.streams.get(url)) is None:
            return False
        try:  # a directive that waited behind a slow download would give a late deadline
            if not stream.is_idle:
                async with asyncio.timeout(self._base_timeout_s / 2):
                    await stream.wait_until_idle()
        except TimeoutError:
            if stream.is_overdue:
                raise UnavailableError(f"{url}{STREAM_PATH}: an answer is overdue") from None
            return False
        factor = QUEUED_DOWNLOAD_TIMEOUT_FACTOR if kind is Frame.DOWNLOAD else 1
        pause = asyncio.timeout(max(factor * self._base_timeout_s, self._timeout_s))
        start_time_s = time.monotonic()

        def append_chunk(chunk: bytes) -> None:
            nonlocal content
            if len(content) + len(chunk) > bytes_max:
                content.clear()
                raise ValueError(f"the answer exceeds the limit of {bytes_max} bytes")
            content += chunk

        def accept_chunk(chunk: bytes) -> None:
            append_chunk(chunk)
            if not pause.expired():
                pause.reschedule(asyncio.get_running_loop().time() + self._timeout_s)

        try:
            async with pause:
                kind, answer = await stream.send_request(kind, payload, accept_chunk)
            if kind is Frame.ERROR:
                status, reply = msgspec.msgpack.decode(answer, type=tuple[int, ErrorReply])
                raise _create_error(url + STREAM_PATH, status, reply)
            if kind is Frame.REPLY:
                append_chunk(answer)
        except TimeoutError:
            raise UnavailableError(f"{url}{STREAM_PATH}: timeout") from None
        except (OSError, ValueError):  # the gateway may only have restarted
            return False
        if factor == 1:
            self._record_reply(time.monotonic() - start_time_s)
        return kind is Frame.REPLY

    async def _try_replicas(self, send: Callable[[str], Awaitable[T]]) -> T:
        """Call `send` on each replica in turn. A 404 is final only if no replica has the item.

        One replica may have another secret, so a 401 is final only once a majority has given it.
        """
        errors: list[Exception] = []
        unauthorized_count = 0
        for url in self.urls[self._replica_index :] + self.urls[: self._replica_index]:
            try:
                result = await send(url)
            except RefusedError as error:
                if error.status == HTTPStatus.UNAUTHORIZED:
                    unauthorized_count += 1
                    if 2 * unauthorized_count > len(self.urls):
                        raise
                    self._record_failure(url)
                    errors.append(UnavailableError(f"{url}: {error}"))
                    logger.warning("credential_refused", extra={"error": str(errors[-1])})
                    continue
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
        has_reply = any(isinstance(error, ReplicaFailedError) for error in errors)
        kind = ReplicaFailedError if has_reply else UnavailableError
        raise refusal or kind("; ".join(sorted(map(str, errors))))

    async def _send_hedged(
        self,
        send: Callable[[str], Awaitable[T]],
        url: str,
        should_hedge: Callable[[], bool] = lambda: True,
    ) -> tuple[str, T]:
        """Call `send` on `url`. Return the URL of the replica that answered, and its reply.

        An outage raises the timeout above a round's grace. While `url` is silent, the others then
        get the request too, one per interval, and the client moves to the first that succeeds.
        Only an error from `url` is raised.
        """
        if self.is_connected:
            return url, await send(url)
        interval_s = max(self._probe_interval_s, self._link_timeout_s)
        return await self._hedge_request(send, url, interval_s, should_hedge)

    async def _hedge_request(
        self,
        send: Callable[[str], Awaitable[T]],
        url: str,
        interval_s: float,
        should_hedge: Callable[[], bool] = lambda: True,
    ) -> tuple[str, T]:
        index = self.urls.index(url)
        other_urls = itertools.cycle(self.urls[index + 1 :] + self.urls[:index])
        urls_by_task: dict[asyncio.Future[T], str] = {}

        def start_request(replica_url: str) -> None:
            if replica_url not in urls_by_task.values():
                task = asyncio.ensure_future(send(replica_url))
                # asyncio logs an exception that is never retrieved.
                task.add_done_callback(lambda _: task.cancelled() or task.exception())
                urls_by_task[task] = replica_url

        start_request(url)
        try:
            while True:
                done, _ = await asyncio.wait(
                    urls_by_task, timeout=interval_s, return_when=asyncio.FIRST_COMPLETED
                )
                for task in [item for item in urls_by_task if item in done]:
                    if (replica_url := urls_by_task.pop(task)) == url:
                        return url, task.result()
                    with contextlib.suppress(UnavailableError, RefusedError):
                        reply = task.result()
                        self._replica_index, self._failure_count = self.urls.index(replica_url), 0
                        self._failover_time_s = time.monotonic()
                        return replica_url, reply
                if not done and should_hedge():
                    start_request(next(other_urls, url))
        finally:
            for task in urls_by_task:
                task.cancel()

    def _record_failure(self, url: str) -> None:
        self._failure_count += 1
        self.fail_over_from(url)

    def _record_reply(self, duration_s: float) -> None:
        is_link_slow = not self.is_connected and duration_s > self._base_timeout_s
        self._slow_reply_s = duration_s if is_link_slow else min(self._slow_reply_s, duration_s)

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
        start_time_s = time.monotonic()
        try:
            async with self._session.request(
                method,
                url,
                headers={"Authorization": f"Bearer {self.credential}", **(headers or {})},
                timeout=timeout or aiohttp.ClientTimeout(total=self._timeout_s),
                allow_redirects=False,
                **options,
            ) as response:
                if response.status not in _SUCCESS_STATUSES:
                    raise await _read_error(response)
                if timeout is None:  # a transfer may have waited for its turn
                    self._record_reply(time.monotonic() - start_time_s)
                with contextlib.suppress(KeyError, ValueError):  # a directive has no date
                    date = email.utils.parsedate_to_datetime(response.headers["Date"])
                    self.on_coordinator_time(date.timestamp())
                yield response
        except TimeoutError:
            raise UnavailableError(f"{method} {url}: timeout") from None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(f"{method} {url}: {error!r}") from error


def find_receipt(upload: Upload, status: UploadStatus) -> Receipt | None:
    is_listed = status.state in ("counted", "rejected") and status.digest == upload.digest
    return Receipt(upload.round, upload.box_id, upload.digest) if is_listed else None


def _get_upload_path(upload: Upload) -> str:
    return f"/v1/rounds/{upload.round}/updates/{upload.box_id}"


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
    return _create_error(str(response.url), response.status, reply)


def _create_error(url: str, status: int, reply: ErrorReply) -> Exception:
    is_transient = status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
    if 400 <= status < 500 and not is_transient:
        return RefusedError(status, reply)
    kind = UnavailableError if status == HTTPStatus.REQUEST_TIMEOUT else ReplicaFailedError
    return kind(f"{url}: HTTP {status} {reply.code}: {reply.error}")
