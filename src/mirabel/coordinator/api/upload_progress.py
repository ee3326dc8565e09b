"""Estimates when the uploads that are still arriving will be complete, from their spool files."""

import asyncio
import contextlib
import heapq
import math
from collections.abc import Iterator
from dataclasses import dataclass

from mirabel.coordinator.storage.spool import SpoolFile, UploadSpool

SAMPLE_INTERVAL_S = 0.25
# A slow body reaches its file once per `transfers.COLLECTION_TIMEOUT_S`, which is half of this.
PROGRESS_TIMEOUT_S = 4.0
LISTED_BOX_COUNT_MAX = 64  # bounds the size of a heartbeat


@dataclass(slots=True, eq=False)
class _Transfer:
    file: SpoolFile
    size: int
    start_offset: int
    started_at: float
    offset: int
    advanced_at: float
    completes_at: float = math.inf

    def record_offset(self, offset: int, now: float) -> None:
        if offset > self.offset and now > self.advanced_at:
            # A transfer's share of a link rises as the others finish.
            bytes_per_s = max(
                (offset - self.start_offset) / (now - self.started_at),
                (offset - self.offset) / (now - self.advanced_at),
            )
            self.offset, self.advanced_at = offset, now
            self.completes_at = now + (self.size - offset) / bytes_per_s
        elif now - self.advanced_at > PROGRESS_TIMEOUT_S:
            self.completes_at = math.inf


class UploadProgress:
    def __init__(self, spool: UploadSpool) -> None:
        self._spool = spool
        self._transfers: set[_Transfer] = set()
        self._sampling: asyncio.Task[None] | None = None  # runs while there are transfers
        self._earliest_completions: list[tuple[str, float]] = []  # box ID and event loop time

    def list_arriving_box_ids(self, timeout_s: float) -> tuple[str, ...]:
        """Return boxes whose bodies arrive at a rate that completes them within `timeout_s`."""
        deadline = asyncio.get_running_loop().time() + timeout_s
        return tuple(box_id for box_id, time_s in self._earliest_completions if time_s < deadline)

    @contextlib.contextmanager
    def track_transfer(self, file: SpoolFile, offset: int, size: int) -> Iterator[None]:
        now = asyncio.get_running_loop().time()
        self._transfers.add(transfer := _Transfer(file, size, offset, now, offset, now))
        sampling = self._sampling = self._sampling or asyncio.create_task(self._sample_offsets())
        try:
            yield
        finally:
            self._transfers.remove(transfer)
            if not self._transfers:
                sampling.cancel()
                self._sampling, self._earliest_completions = None, []

    async def _sample_offsets(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            transfers = list(self._transfers)
            offsets = await self._spool.read_file_sizes([item.file for item in transfers])
            now = asyncio.get_running_loop().time()
            times_s: dict[str, float] = {}
            for transfer, offset in zip(transfers, offsets, strict=True):
                transfer.record_offset(offset, now)
                box_id = transfer.file.box_id
                times_s[box_id] = min(times_s.get(box_id, math.inf), transfer.completes_at)
            self._earliest_completions = heapq.nsmallest(
                LISTED_BOX_COUNT_MAX, times_s.items(), key=lambda item: item[1]
            )
