"""An upload's path from a box's connection to its receipt.

Every upload is received into a spool file, where it holds no memory and can resume. Complete ones
are read, verified and stored on a majority in the order of their completion.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from aiohttp import web

from mirabel.common.files import compute_digest
from mirabel.coordinator.aggregation import ModelAggregator
from mirabel.coordinator.api.peer_client import forward_from_file
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.api.upload_progress import UploadProgress
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.quorum import NoQuorumError
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.coordinator.storage.spool import UploadSpool, read_spooled
from mirabel.coordinator.storage.upload_log import RoundFencedError
from mirabel.coordinator.transport.frontend import Frontend
from mirabel.learning.exchange.updates import get_update_bytes_max

# An upload holds its memory until it is on a majority of the disks.
MEMORY_BYTES_MAX = 128 << 20
VERIFICATION_THREAD_COUNT = 3  # apart from the default threads, which the log and the peers need
REQUESTS_PER_BOX_MAX = 16
# A box retries a failed attempt within this time, so the attempt counts as in flight until then.
RETRY_WINDOW_S = 1.0
# A fenced upload waits this long for the manifest, which may list an earlier attempt.
DECISION_TIMEOUT_S = 5.0
# Uploads that wait this long without a break for a disk, a peer or etcd are a backlog.
PROCESSING_DURATION_MAX_S = 0.5


class UploadClaim(NamedTuple):
    round: int
    box_id: str
    digest: str
    base_version: int
    offset: int
    size: int  # of the whole update


class Ingest:
    def __init__(
        self, replica: Replica, aggregator: ModelAggregator, spool: UploadSpool, frontend: Frontend
    ) -> None:
        self._replica = replica
        self._aggregator = aggregator
        self.spool = spool
        self.progress = UploadProgress(spool)
        self._frontend = frontend
        self._peer_transfer_count = 0
        self._executor = ThreadPoolExecutor(VERIFICATION_THREAD_COUNT, "verify")
        self._update_bytes_max = get_update_bytes_max(aggregator.get_model(None))
        self._reserved_bytes = 0
        self._memory_queue = asyncio.Lock()
        self._has_released_memory = asyncio.Event()
        self._request_counts: Counter[str] = Counter()
        self._retries_expected_until = 0.0
        self._processing_count = 0  # of the requests that are not waiting for their own bodies
        self._processing_since = math.inf

    @property
    def has_uploads_in_flight(self) -> bool:
        now = asyncio.get_running_loop().time()
        return bool(self._request_counts) or now < self._retries_expected_until or self.has_backlog

    @property
    def has_backlog(self) -> bool:
        """Whether uploads are waiting for the replicas, and not for their own links."""
        duration_s = asyncio.get_running_loop().time() - self._processing_since
        return duration_s > PROCESSING_DURATION_MAX_S or self._frontend.has_backlog

    @property
    def is_receiving_from_peers(self) -> bool:
        return self._peer_transfer_count > 0

    @contextlib.contextmanager
    def track_peer_transfer(self) -> Iterator[None]:
        self._peer_transfer_count += 1
        try:
            yield
        finally:
            self._peer_transfer_count -= 1

    @contextlib.contextmanager
    def _change_processing_count(self, change: int) -> Iterator[None]:
        def add_count(count: int) -> None:
            self._processing_count += count
            since = min(self._processing_since, asyncio.get_running_loop().time())
            self._processing_since = since if self._processing_count else math.inf

        add_count(change)
        try:
            yield
        finally:
            add_count(-change)

    @contextlib.contextmanager
    def track_request(self, box_id: str) -> Iterator[None]:
        if self._request_counts[box_id] >= REQUESTS_PER_BOX_MAX:
            raise RequestError(
                429, "too_many_requests", f"{box_id} has {REQUESTS_PER_BOX_MAX} uploads in progress"
            )
        self._request_counts[box_id] += 1
        try:
            with self._change_processing_count(1):
                yield
        except (UnavailableError, MetadataUnavailableError, OSError):
            self._retries_expected_until = asyncio.get_running_loop().time() + RETRY_WINDOW_S
            raise
        finally:
            self._request_counts[box_id] -= 1
            if not self._request_counts[box_id]:
                del self._request_counts[box_id]

    async def read_update_bytes_max(self) -> int:
        """Return the largest update size of any model so far."""
        details = await self._replica.versions.read_details(self._replica.view.get_head().current)
        model = self._aggregator.get_model(*details.architecture)
        self._update_bytes_max = max(self._update_bytes_max, get_update_bytes_max(model))
        return self._update_bytes_max

    async def receive_upload(self, request: web.Request, claim: UploadClaim) -> None:
        """Return once a receipt is due."""
        if not await self._check_claim(claim):
            return
        head = self._replica.view.get_head()
        # A box whose receipt was lost resumes at the end, and the spool no longer has its file.
        if claim.offset == claim.size and await self._replica.has_receipt(
            claim.round, claim.box_id, claim.digest
        ):
            return
        try:
            await self._receive_body(request, claim)
            await self._replica.register_receipt(claim.round, claim.box_id, claim.digest)
            return
        except NoQuorumError as error:
            if "fenced" not in error.refusal_codes:
                raise
        except RoundFencedError:
            pass
        except FileNotFoundError:
            if self._replica.view.get_head().round == claim.round:  # the spool was not pruned
                raise
        # Waiting outside the handlers releases the traceback, and with it the upload's buffer.
        await self._replica.view.wait_for_change(head, DECISION_TIMEOUT_S)
        if await self._check_claim(claim):
            raise UnavailableError(f"round {claim.round} is closing")

    async def _check_claim(self, claim: UploadClaim) -> bool:
        return await self._replica.check_upload(
            claim.round, claim.box_id, claim.digest, claim.base_version
        )

    def _check_fence(self, claim: UploadClaim) -> None:
        """Reading uploads that are too late would slow the close down."""
        if claim.round <= self._replica.uploads.fenced_round:
            raise RoundFencedError

    async def _receive_body(self, request: web.Request, claim: UploadClaim) -> None:
        self._check_fence(claim)
        spool, offset = self.spool, claim.offset
        with spool.open_file(claim.round, claim.box_id, claim.digest, offset > 0) as file:
            if offset and offset > (byte_count := await spool.count_received_bytes(file)):
                message = f"the offset is {offset}, but this replica has {byte_count} bytes"
                raise RequestError(416, "wrong_offset", message)
            try:
                if offset < claim.size:
                    with (
                        self._change_processing_count(-1),
                        self.progress.track_transfer(file, offset, claim.size),
                    ):
                        await self._frontend.save_body(request, file.path, offset, is_from_box=True)
            except OSError as error:
                if not isinstance(error, ConnectionError | TimeoutError):
                    spool.discard_file(file)  # it would keep a full disk full until the close
                raise
            try:
                async with self._reserve_memory(claim.size):
                    await self._store_file(claim, file.path)
            finally:
                spool.discard_file(file)

    @contextlib.asynccontextmanager
    async def _reserve_memory(self, size: int) -> AsyncIterator[None]:
        async with self._memory_queue:
            while self._reserved_bytes and self._reserved_bytes + size > MEMORY_BYTES_MAX:
                self._has_released_memory.clear()
                await self._has_released_memory.wait()
            self._reserved_bytes += size
        try:
            yield
        finally:
            self._reserved_bytes -= size
            self._has_released_memory.set()

    async def _store_file(self, claim: UploadClaim, path: Path) -> None:
        self._check_fence(claim)
        head = self._replica.view.get_head()
        if head.round != claim.round:  # the base, which defines the update's shape, has changed
            raise RoundFencedError
        architecture = (await self._replica.versions.read_details(head.current)).architecture
        payload, summary = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._read_verified, architecture, claim, path
        )
        entry = UploadEntry(claim.round, claim.box_id, claim.digest, claim.size, summary)
        with forward_from_file(path):
            await self._replica.store_upload(architecture, entry, payload)

    def _read_verified(
        self, architecture: Architecture, claim: UploadClaim, path: Path
    ) -> tuple[memoryview, bytes]:
        """Return the payload and its summary. A later write to `path` changes neither."""
        payload = read_spooled(path, 0, claim.size)
        if (digest := compute_digest(payload)) != claim.digest:
            # The spooled prefix may be at fault, and 416 makes the box start again.
            raise RequestError(
                416 if claim.offset else 400,
                "wrong_digest",
                f"the body's digest is {digest}, expected {claim.digest}",
            )
        return payload, self._aggregator.summarize_update(architecture, payload)
