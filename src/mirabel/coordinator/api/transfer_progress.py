"""Estimates when the uploads that a replica is receiving will end, from their spool files."""

import asyncio
import contextlib
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice

from mirabel.coordinator.rounds.closing_rule import TransferEstimate
from mirabel.coordinator.storage.spool import SpoolFile, UploadSpool
from mirabel.coordinator.transport.transfers import COLLECTION_TIMEOUT_S

ESTIMATE_COUNT_MAX = 128  # bounds the size of a heartbeat, and the calls of `stat`
SAMPLE_INTERVAL_S = 0.5
_TLS_RECORD_BYTES = 16 << 10  # no byte of a record reaches the file before its last one


@dataclass(slots=True)
class _Transfer:
    file: SpoolFile
    offset: int
    size: int
    start_time_s: float
    retry_delay_s: float
    bytes_per_s: float = math.inf  # an upper bound

    def estimate_end(self, now_s: float) -> TransferEstimate:
        end_time_s = self.start_time_s + (self.size - self.offset) / self.bytes_per_s
        delay_s = self.retry_delay_s - self.offset / self.bytes_per_s
        return TransferEstimate(max(end_time_s - now_s, 0.0), max(delay_s, 0.0))


class TransferProgress:
    """It reads a file's size only while estimates are requested, and never of a short transfer."""

    def __init__(self, spool: UploadSpool) -> None:
        self._spool = spool
        self._transfers: dict[str, _Transfer] = {}  # by box, the newest
        self._sampler: asyncio.Task[None] | None = None

    @contextlib.contextmanager
    def track_transfer(
        self, file: SpoolFile, offset: int, size: int, retry_delay_s: float
    ) -> Iterator[None]:
        now_s = asyncio.get_running_loop().time()
        transfer = self._transfers[file.box_id] = _Transfer(
            file, offset, size, now_s, retry_delay_s
        )
        try:
            yield
        finally:
            if self._transfers.get(file.box_id) is transfer:
                del self._transfers[file.box_id]

    def estimate_transfers(self, box_ids: Iterable[str]) -> dict[str, TransferEstimate]:
        now_s = asyncio.get_running_loop().time()
        selected = (
            item
            for item in map(self._transfers.get, box_ids)
            if item and (item.retry_delay_s or now_s > item.start_time_s + COLLECTION_TIMEOUT_S)
        )
        transfers = list(islice(selected, ESTIMATE_COUNT_MAX))
        if transfers and (self._sampler is None or self._sampler.done()):
            self._sampler = asyncio.create_task(self._sample_rates(transfers))
        return {item.file.box_id: item.estimate_end(now_s) for item in transfers}

    async def _sample_rates(self, transfers: Iterable[_Transfer]) -> None:
        for transfer in transfers:
            # The file has every byte that arrived within this time of the start.
            age_s = asyncio.get_running_loop().time() - transfer.start_time_s
            if (duration_s := age_s - COLLECTION_TIMEOUT_S) > 0:
                with contextlib.suppress(OSError):
                    size = await self._spool.count_received_bytes(transfer.file)
                    byte_count = max(size - transfer.offset, 0) + _TLS_RECORD_BYTES
                    transfer.bytes_per_s = byte_count / duration_s
        await asyncio.sleep(SAMPLE_INTERVAL_S)
