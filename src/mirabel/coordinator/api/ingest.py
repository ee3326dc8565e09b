"""An upload's path from a box's connection to its receipt.

An upload that arrives quickly goes from the socket into memory, and from there to the log and to
one peer. One that is slow, or is cut, moves to the spool, where it holds no memory and can resume.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from aiohttp import web

from mirabel.common.files import compute_digest
from mirabel.coordinator.aggregation import ModelAggregator
from mirabel.coordinator.api.bodies import STALL_TIMEOUT_S, BodyReader, open_body
from mirabel.coordinator.api.memory_budget import MemoryBudget
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.quorum import NoQuorumError
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.coordinator.storage.spool import PartialRemovedError, PartialUpload, UploadSpool
from mirabel.coordinator.storage.upload_log import RoundFencedError
from mirabel.learning.exchange.updates import get_update_bytes_max

# An upload holds its memory until it is on two disks, so this bounds the rate of a flood. See
# journal/upload-data-path.md.
MEMORY_BYTES_MAX = 64 << 20
# The kernel collects this much of an upload before the event loop wakes for it.
CHUNK_BYTES = 256 << 10
# An upload gets memory if its first chunk arrives within the first time, and keeps it if the rest
# arrives within the second. Any longer, and slow links would limit how many uploads a second pass.
FIRST_CHUNK_TIMEOUT_S = 0.02
MEMORY_TIMEOUT_S = 0.1
# A smaller chunk is spooled after this long, which bounds what a box resends after a silent cut.
SPOOL_INTERVAL_S = 2.0
REQUESTS_PER_BOX_MAX = 16
# A box retries a failed attempt within this time, so the attempt counts as in flight until then.
RETRY_WINDOW_S = 1.0
# A fenced upload waits this long for the manifest, which may list an earlier attempt.
DECISION_TIMEOUT_S = 5.0


class UploadClaim(NamedTuple):
    round: int
    box_id: str
    digest: str
    base_version: int
    offset: int
    size: int  # of the whole update


class Ingest:
    def __init__(self, replica: Replica, aggregator: ModelAggregator, spool: UploadSpool) -> None:
        self._replica = replica
        self._aggregator = aggregator
        self.spool = spool
        self._budget = MemoryBudget(MEMORY_BYTES_MAX)
        self._request_counts: Counter[str] = Counter()
        self._retries_expected_until = 0.0

    @property
    def has_uploads_in_flight(self) -> bool:
        now = asyncio.get_running_loop().time()
        return bool(self._request_counts) or now < self._retries_expected_until

    @contextlib.contextmanager
    def track_request(self, box_id: str) -> Iterator[None]:
        if self._request_counts[box_id] >= REQUESTS_PER_BOX_MAX:
            raise RequestError(
                429, "too_many_requests", f"{box_id} has {REQUESTS_PER_BOX_MAX} uploads in progress"
            )
        self._request_counts[box_id] += 1
        try:
            yield
        except (UnavailableError, MetadataUnavailableError, OSError):
            self._retries_expected_until = asyncio.get_running_loop().time() + RETRY_WINDOW_S
            raise
        finally:
            self._request_counts[box_id] -= 1
            if not self._request_counts[box_id]:
                del self._request_counts[box_id]

    async def read_update_bytes_max(self) -> int:
        """Return the largest update size of any model so far, and make room for it."""
        details = await self._replica.versions.read_details(self._replica.view.get_head().current)
        model = self._aggregator.get_model(*details.architecture)
        return self.spool.enlarge_slots(get_update_bytes_max(model))

    async def receive_upload(self, request: web.Request, claim: UploadClaim) -> None:
        """Return once a receipt is due."""
        if not await self._check_claim(claim):
            return
        head = self._replica.view.get_head()
        try:
            with open_body(request) as body:
                await self._receive_body(body, claim)
            await self._replica.register_receipt(claim.round, claim.box_id, claim.digest)
            return
        except NoQuorumError as error:
            if "fenced" not in error.refusal_codes:
                raise
        except RoundFencedError:
            pass
        except PartialRemovedError:
            # The spool drops an upload when its round is decided, or when a duplicate completes.
            raise UnavailableError("the partial upload is no longer stored") from None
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

    async def _receive_body(self, body: BodyReader, claim: UploadClaim) -> None:
        # The kernel can collect all of a compressed update, however slowly it arrives.
        timeout_s = SPOOL_INTERVAL_S if claim.size <= CHUNK_BYTES else FIRST_CHUNK_TIMEOUT_S
        partial: PartialUpload | None
        if claim.offset:
            partial = self._find_partial(claim)
        elif await body.wait_for_bytes(CHUNK_BYTES, timeout_s):
            async with self._budget.reserve_bytes(claim.size, body.started_at):
                partial = await self._receive_into_memory(body, claim)
        else:
            partial = self.spool.open_partial(claim.round, claim.box_id, claim.digest)
        if partial is None:
            return
        await self._receive_into_spool(body, claim, partial)
        async with self._budget.reserve_bytes(claim.size, body.started_at):
            self._check_fence(claim)
            payload = await self.spool.read_partial(partial, claim.size)
            try:
                await self._store_payload(claim, payload)
            finally:
                self.spool.remove_partial(partial)

    def _find_partial(self, claim: UploadClaim) -> PartialUpload:
        partial = self.spool.get_partial(claim.round, claim.box_id)
        available_bytes = (
            partial.received_bytes if partial and partial.digest == claim.digest else 0
        )
        if partial is None or claim.offset > available_bytes:
            raise RequestError(
                416,
                "wrong_offset",
                f"the offset is {claim.offset}, but this replica has {available_bytes} bytes",
            )
        return partial

    async def _receive_into_memory(
        self, body: BodyReader, claim: UploadClaim
    ) -> PartialUpload | None:
        """Store the upload if it arrives in time. Otherwise spool its prefix, and return that."""
        self._check_fence(claim)
        buffer = allocate_buffer(claim.size)
        # A lost connection is reported by the next read, once the prefix is in the spool.
        received_bytes = await body.receive_into(buffer, MEMORY_TIMEOUT_S)
        if received_bytes == claim.size:
            await self._store_payload(claim, buffer)
            return None
        await self.spool.wait_for_capacity()  # the queued write keeps `buffer` outside the budget
        partial = self.spool.open_partial(claim.round, claim.box_id, claim.digest)
        self.spool.write_partial(partial, 0, buffer[:received_bytes])
        return partial

    async def _receive_into_spool(
        self, body: BodyReader, claim: UploadClaim, partial: PartialUpload
    ) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + STALL_TIMEOUT_S
        while remaining_bytes := body.remaining_bytes:
            await body.wait_for_bytes(CHUNK_BYTES, SPOOL_INTERVAL_S)
            # Under overload, reading more would take the time that complete uploads need.
            await self._budget.wait_for_older_requests(body.started_at)
            await body.wait_for_turn()
            await self.spool.wait_for_capacity()
            self._check_fence(claim)
            if self._spool_available(body, claim.size - remaining_bytes, partial):
                deadline = loop.time() + STALL_TIMEOUT_S
            elif loop.time() > deadline:
                raise TimeoutError(f"the body stopped {remaining_bytes} bytes before its end")

    def _spool_available(self, body: BodyReader, offset: int, partial: PartialUpload) -> int:
        buffer = np.empty(min(body.remaining_bytes, 2 * CHUNK_BYTES), np.uint8).data
        if received_bytes := body.read_available(buffer):
            self.spool.write_partial(partial, offset, buffer[:received_bytes])
        return received_bytes

    async def _store_payload(self, claim: UploadClaim, payload: memoryview) -> None:
        head = self._replica.view.get_head()
        if head.round != claim.round:  # the base, which defines the update's shape, has changed
            raise RoundFencedError
        architecture = (await self._replica.versions.read_details(head.current)).architecture
        summary = await asyncio.to_thread(self._inspect_payload, architecture, claim, payload)
        entry = UploadEntry(claim.round, claim.box_id, claim.digest, claim.size, summary)
        await self._replica.store_upload(architecture, entry, payload)

    def _inspect_payload(
        self, architecture: Architecture, claim: UploadClaim, payload: memoryview
    ) -> bytes:
        if (digest := compute_digest(payload)) != claim.digest:
            # The spooled prefix may be at fault, and 416 makes the box start again.
            raise RequestError(
                416 if claim.offset else 400,
                "wrong_digest",
                f"the body's digest is {digest}, expected {claim.digest}",
            )
        return self._aggregator.summarize_update(architecture, payload)
