"""The received prefixes of slow or interrupted uploads. They are soft state: nothing is synced.

Every upload over a cellular link passes through here, a chunk at a time. So a write is only queued,
for one thread that keeps the order of all operations. Each upload has a slot in one sparse file.
Slots are reused, which keeps the file in the page cache.
"""

import asyncio
import errno
import os
import shutil
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from mirabel.coordinator.storage.buffers import BLOCK_BYTES, allocate_buffer
from mirabel.coordinator.storage.disk import check_free_space

QUEUED_WRITE_COUNT_MAX = 32
# Free space is checked after this many bytes, which bounds what the spool takes from the reserve.
UNCHECKED_BYTES_MAX = 8 << 20


class PartialRemovedError(Exception):
    """The partial upload was removed, and its slot may belong to another."""


@dataclass(slots=True)
class PartialUpload:
    round: int
    box_id: str
    digest: str
    slot_offset: int
    received_bytes: int = 0
    write_error: OSError | None = None


class UploadSpool:
    """Holds at most one partial upload for each box, of up to `upload_bytes_max`.

    A stale connection and its successor may write to one slot together. They carry the same bytes
    for the same offsets, and the digest is verified at the end.
    """

    def __init__(self, directory: Path, upload_bytes_max: int) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._directory = directory
        self._descriptor = os.open(directory / "slots", os.O_RDWR | os.O_CREAT, 0o644)
        self._upload_bytes_max = upload_bytes_max
        self._free_offsets: list[int] = []
        self._partials: dict[str, PartialUpload] = {}
        self._executor = ThreadPoolExecutor(1, "spool")
        self._writes: deque[Future[None]] = deque(maxlen=QUEUED_WRITE_COUNT_MAX)
        self._capacity_queue = asyncio.Lock()
        self._unchecked_bytes = UNCHECKED_BYTES_MAX  # only the executor's thread uses it

    def close(self) -> None:
        self._executor.submit(os.close, self._descriptor)
        self._executor.shutdown(wait=False)

    def enlarge_slots(self, upload_bytes_max: int) -> int:
        """Raise the limit and return it. A change drops the uploads, which fit a smaller model."""
        if upload_bytes_max > self._upload_bytes_max:
            self._upload_bytes_max = upload_bytes_max
            self._partials.clear()
            self._free_offsets.clear()
        return self._upload_bytes_max

    def get_partial(self, round_number: int, box_id: str) -> PartialUpload | None:
        partial = self._partials.get(box_id)
        is_usable = partial and partial.round == round_number and not partial.write_error
        return partial if is_usable else None

    def open_partial(self, round_number: int, box_id: str, digest: str) -> PartialUpload:
        """Return the partial upload with `digest`, replacing any other of this box."""
        partial = self.get_partial(round_number, box_id)
        if partial is None or partial.digest != digest:
            if box_id in self._partials:
                self.remove_partial(self._partials[box_id])
            slot_bytes = self._upload_bytes_max + -self._upload_bytes_max % BLOCK_BYTES
            free_offsets, end_offset = self._free_offsets, len(self._partials) * slot_bytes
            slot_offset = free_offsets.pop() if free_offsets else end_offset
            partial = PartialUpload(round_number, box_id, digest, slot_offset)
            self._partials[box_id] = partial
        return partial

    def remove_partial(self, partial: PartialUpload) -> None:
        if self._partials.get(partial.box_id) is partial:
            del self._partials[partial.box_id]
            self._free_offsets.append(partial.slot_offset)

    def prune_rounds(self, decided_round: int) -> None:
        """Remove the uploads up to `decided_round`. If none is left, truncate the file."""
        for partial in [item for item in self._partials.values() if item.round <= decided_round]:
            self.remove_partial(partial)
        if self._free_offsets and not self._partials:
            self._free_offsets.clear()
            self._executor.submit(os.ftruncate, self._descriptor, 0)

    async def wait_for_capacity(self) -> None:
        """Return once the queue has room for one write. Call it before allocating the content."""
        async with self._capacity_queue:
            while len(self._writes) == self._writes.maxlen and not self._writes[0].done():
                await asyncio.shield(asyncio.wrap_future(self._writes[0]))

    def write_partial(self, partial: PartialUpload, offset: int, content: memoryview) -> None:
        """Queue `content` for `offset`, which is at most `partial.received_bytes`.

        If the write fails, the next call for `partial` raises its `OSError`.
        """
        self._check_partial(partial)
        self._writes.append(self._executor.submit(self._write_slot, partial, offset, content))
        partial.received_bytes = max(partial.received_bytes, offset + len(content))

    async def read_partial(self, partial: PartialUpload, size: int) -> memoryview:
        self._check_partial(partial)
        return await asyncio.wrap_future(self._executor.submit(self._read_slot, partial, size))

    def _check_partial(self, partial: PartialUpload) -> None:
        _check_writes(partial)
        if self._partials.get(partial.box_id) is not partial:
            raise PartialRemovedError

    def _write_slot(self, partial: PartialUpload, offset: int, content: memoryview) -> None:
        try:
            if self._unchecked_bytes >= UNCHECKED_BYTES_MAX:
                check_free_space(self._directory)
                self._unchecked_bytes = 0
            self._unchecked_bytes += len(content)
            if os.pwrite(self._descriptor, content, partial.slot_offset + offset) < len(content):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(self._directory))
        except OSError as error:
            partial.write_error = OSError(*error.args)  # without a traceback, which holds `content`

    def _read_slot(self, partial: PartialUpload, size: int) -> memoryview:
        _check_writes(partial)
        buffer = allocate_buffer(size)
        return buffer[: os.preadv(self._descriptor, [buffer], partial.slot_offset)]


def _check_writes(partial: PartialUpload) -> None:
    if partial.write_error is not None:
        raise OSError(*partial.write_error.args)
