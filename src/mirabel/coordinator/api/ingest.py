"""An upload's path from a box's connection to the live replicas, and the wait for its receipt.

Every upload is received into a spool file, where it holds no memory and can resume. Complete ones
are read, validated and forwarded in the order of their completion.
"""

import asyncio
import contextlib
import math
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from aiohttp import web

from mirabel.common.files import compute_digest
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.api.peer_client import forward_from_file
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.api.transfer_progress import TransferProgress
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.rounds.closing_rule import UploadActivity
from mirabel.coordinator.storage.spool import CompleteFile, UploadSpool, read_spooled
from mirabel.coordinator.transport.replica_port import ReplicaPort
from mirabel.coordinator.transport.transfers import COLLECTION_TIMEOUT_S
from mirabel.learning.exchange.updates import InvalidUpdateError, get_update_bytes_max

# An upload holds its memory until it has been forwarded.
MEMORY_BYTES_MAX = 128 << 20
VERIFICATION_THREAD_COUNT = 3  # apart from the default threads, which the close and the peers need
REQUESTS_PER_BOX_MAX = 16
# A request that waits for its receipt checks this often that the replica can still give one.
RECEIPT_POLL_INTERVAL_S = 1.0
STARTED_BOX_COUNT_MAX = 1024  # bounds the size of a heartbeat
LISTING_LEAD_S = 1.0  # heartbeats list the started uploads from this long before the round's end
# Uploads that wait this long without a break for a disk or a peer are a backlog.
PROCESSING_DURATION_MAX_S = 0.5


class UploadClaim(NamedTuple):
    round: int
    box_id: str
    digest: str
    base_version: int
    offset: int
    size: int  # of the whole update
    generation: int  # of the box's credential
    retry_delay_s: float = 0.0  # since the box's first attempt began


class Ingest:
    def __init__(
        self, replica: Replica, aggregator: ModelAggregator, spool: UploadSpool, port: ReplicaPort
    ) -> None:
        self._replica = replica
        self._aggregator = aggregator
        self.spool = spool
        self._progress = TransferProgress(spool)
        self._port = port
        self._executor = ThreadPoolExecutor(VERIFICATION_THREAD_COUNT, "verify")
        self._update_bytes_max = get_update_bytes_max(aggregator.get_model(None))
        self.reserved_bytes = 0
        self._memory_queue = asyncio.Lock()
        self._has_released_memory = asyncio.Event()
        self._request_counts: Counter[str] = Counter()
        self._receipt_waits: dict[str, deque[object]] = {}  # by box, the newest requests
        self._failed_at = -math.inf  # of an attempt that its box will repeat
        self._started: tuple[int, set[str]] = (0, set())  # a round, and its uploads not held yet
        self._processing_count = 0  # of the requests that are not waiting for their own bodies
        self._processing_since = math.inf

    @property
    def has_uploads_in_flight(self) -> bool:
        return bool(self._request_counts) or self.has_backlog

    @property
    def has_backlog(self) -> bool:
        """Whether uploads are waiting for the replicas, and not for their own links."""
        duration_s = asyncio.get_running_loop().time() - self._processing_since
        return duration_s > PROCESSING_DURATION_MAX_S or self._port.has_backlog

    def describe_activity(self, failed_at: float) -> UploadActivity:
        """`failed_at` is the time of the latest failure that moved boxes."""
        view, uploads = self._replica.view, self._replica.uploads
        now, round_number = asyncio.get_running_loop().time(), view.head.round if view.head else 0
        held_ids, started_ids = uploads.get_uploads(round_number).keys(), set[str]()
        if self._started[0] == round_number and view.get_remaining_s() < LISTING_LEAD_S:
            started_ids = {box_id for box_id in self._started[1] if box_id not in held_ids}
            self._started = (round_number, started_ids)
        # The kernel collects a slow body's bytes for a while before it delivers them.
        receive_idle_s = self._port.receive_idle_s - COLLECTION_TIMEOUT_S * bool(
            self._request_counts
        )
        idle_s = min(receive_idle_s, now - max(uploads.added_at, self._failed_at))
        has_queue = self.has_backlog
        listed_ids = tuple(islice(started_ids, STARTED_BOX_COUNT_MAX))
        named_ids = {*listed_ids, *filter(held_ids.__contains__, self._request_counts)}
        return UploadActivity(
            held_count=len(held_ids),
            started_box_ids=listed_ids,
            transfers=self._progress.estimate_transfers(listed_ids),
            has_queue=has_queue,
            is_queue_listed=not self._port.has_backlog and self._request_counts.keys() <= named_ids,
            idle_s=0.0 if has_queue or self._processing_count else max(idle_s, 0.0),
            failure_age_s=now - failed_at,
            gateway_lag_s=self._port.pool.get_lag_s(),
        )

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
            self._failed_at = asyncio.get_running_loop().time()
            raise
        finally:
            self._request_counts[box_id] -= 1
            if not self._request_counts[box_id]:
                del self._request_counts[box_id]

    async def read_update_bytes_max(self) -> int:
        """Return the largest update size of any model so far."""
        architecture = await self._replica.read_architecture(self._replica.view.get_head())
        model = self._aggregator.get_model(*architecture)
        self._update_bytes_max = max(self._update_bytes_max, get_update_bytes_max(model))
        return self._update_bytes_max

    async def receive_upload(self, request: web.Request, claim: UploadClaim) -> bool:
        """Return `True` if a receipt is due, or `False` once a majority holds the box's update."""
        if not await self._check_claim(claim):
            return True
        held = self._replica.find_valid_upload(claim.round, claim.box_id)
        # A box whose reply was lost resumes at the end, and the spool no longer has that file.
        if held is not None and (claim.offset, held.digest) != (claim.size, claim.digest):
            held = None
        if held is not None and self._replica.sync.is_on_majority(held):
            return False
        if self._started[0] < claim.round:
            self._started = (claim.round, set())
        self._started[1].add(claim.box_id)
        try:
            if held is not None:
                async with self._reserve_memory(held.size):
                    await self._replica.sync.forward_held_upload(held)
            else:
                await self._receive_body(request, claim)
        except InvalidUpdateError:
            self._started[1].discard(claim.box_id)
            raise
        except (FileNotFoundError, UnavailableError):
            if self._replica.view.get_head().round == claim.round:  # no close has pruned the spool
                raise
        return not await self._check_claim(claim)

    async def wait_for_receipt(
        self, request: web.Request, claim: UploadClaim, check_ready: Callable[[], None]
    ) -> None:
        """Return once a manifest lists the update. After a 503, its box sends it again."""
        await self._port.end_backlog(request)
        view, token = self._replica.view, object()
        waits = self._receipt_waits.setdefault(claim.box_id, deque(maxlen=REQUESTS_PER_BOX_MAX))
        waits.append(token)
        while token in waits:
            head = view.get_head()
            if not await self._check_claim(claim):
                return
            check_ready()
            if view.head is head and not self._replica.find_valid_upload(claim.round, claim.box_id):
                raise UnavailableError(f"this replica no longer holds update {claim.digest}")
            await view.wait_for_change(head, RECEIPT_POLL_INTERVAL_S)
        raise RequestError(429, "too_many_requests", f"{claim.box_id} has sent later uploads")

    async def _check_claim(self, claim: UploadClaim) -> bool:
        return await self._replica.check_upload(
            claim.round, claim.box_id, claim.digest, claim.base_version
        )

    async def _receive_body(self, request: web.Request, claim: UploadClaim) -> None:
        spool, offset = self.spool, claim.offset
        with spool.open_file(claim.round, claim.box_id, claim.digest, offset > 0) as file:
            if offset and offset > (byte_count := await spool.count_received_bytes(file)):
                message = f"the offset is {offset}, but this replica has {byte_count} bytes"
                raise RequestError(416, "wrong_offset", message)
            try:
                if offset < claim.size:
                    with (
                        self._change_processing_count(-1),
                        self._progress.track_transfer(
                            file, offset, claim.size, claim.retry_delay_s
                        ),
                    ):
                        await self._port.save_body(request, file.path, offset, is_from_box=True)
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
            while self.reserved_bytes and self.reserved_bytes + size > MEMORY_BYTES_MAX:
                self._has_released_memory.clear()
                await self._has_released_memory.wait()
            self.reserved_bytes += size
        try:
            yield
        finally:
            self.reserved_bytes -= size
            self._has_released_memory.set()

    async def _store_file(self, claim: UploadClaim, path: Path) -> None:
        head = self._replica.view.get_head()
        if head.round != claim.round:  # the base, which defines the update's shape, has changed
            raise UnavailableError(f"round {claim.round} is closed")
        architecture = await self._replica.read_architecture(head)
        # Cancellation does not stop the thread, and its file must not escape the index.
        entry, payload, file = await asyncio.shield(self._keep_upload(architecture, claim, path))
        # The closer may be waiting for the copy, so that does not wait for the sum.
        presum = file and asyncio.create_task(self._replica.uploads.presum_upload(entry, payload))
        try:
            with forward_from_file(file):
                await self._replica.sync.forward_upload(entry, payload)
        finally:
            if presum:
                await presum

    async def _keep_upload(
        self, architecture: Architecture, claim: UploadClaim, path: Path
    ) -> tuple[UploadEntry, memoryview, Path | None]:
        """The last result is the file of the payload, unless an earlier attempt's is held."""
        entry, payload, file = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._read_verified, architecture, claim, path
        )
        is_new = self._replica.uploads.index_upload(entry, file)
        return entry, payload, file.path if is_new else None

    def _read_verified(
        self, architecture: Architecture, claim: UploadClaim, path: Path
    ) -> tuple[UploadEntry, memoryview, CompleteFile]:
        payload = read_spooled(path, 0, claim.size)
        if (digest := compute_digest(payload)) != claim.digest:
            # The spooled prefix may be at fault, and 416 makes the box start again.
            raise RequestError(
                416 if claim.offset else 400,
                "wrong_digest",
                f"the body's digest is {digest}, expected {claim.digest}",
            )
        summary = self._aggregator.summarize_update(architecture, payload)
        entry = UploadEntry(
            claim.round, claim.box_id, claim.digest, claim.size, summary, claim.generation
        )
        return entry, payload, self.spool.keep_file(path, 0, claim.size)
