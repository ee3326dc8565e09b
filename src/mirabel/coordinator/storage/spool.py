"""The received prefixes of slow or interrupted uploads. They are soft state: nothing is synced."""

import asyncio
import os
import shutil
from dataclasses import dataclass
from pathlib import Path

from mirabel.common.files import Bytes
from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.coordinator.storage.disk import check_free_space


@dataclass(slots=True)
class PartialUpload:
    round: int
    digest: str
    path: Path
    received_bytes: int = 0


class UploadSpool:
    """Holds at most one partial upload for each box.

    A stale connection and its successor may write to one file together. They carry the same bytes
    for the same offsets, and the digest is verified at the end.
    """

    def __init__(self, directory: Path) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._directory = directory
        self._partials: dict[str, PartialUpload] = {}

    def get_partial(self, round_number: int, box_id: str) -> PartialUpload | None:
        partial = self._partials.get(box_id)
        return partial if partial is not None and partial.round == round_number else None

    def open_partial(self, round_number: int, box_id: str, digest: str) -> PartialUpload:
        """Return the partial upload with `digest`, replacing any other of this box."""
        partial = self.get_partial(round_number, box_id)
        if partial is None or partial.digest != digest:
            self.remove_partial(box_id)
            path = self._directory / f"{round_number}-{box_id}-{digest}"
            path.touch()
            partial = self._partials[box_id] = PartialUpload(round_number, digest, path)
        return partial

    def remove_partial(self, box_id: str) -> None:
        if partial := self._partials.pop(box_id, None):
            partial.path.unlink(missing_ok=True)

    async def prune_rounds(self, decided_round: int) -> None:
        for box_id in list(self._partials):
            if (partial := self._partials.get(box_id)) and partial.round <= decided_round:
                self.remove_partial(box_id)
                await asyncio.sleep(0)


async def write_partial(partial: PartialUpload, offset: int, content: Bytes) -> None:
    """Write `content` at `offset`, which is at most `partial.received_bytes`."""

    def write_file() -> None:
        check_free_space(partial.path.parent)
        with partial.path.open("r+b") as file:
            file.seek(offset)
            file.write(content)

    await asyncio.to_thread(write_file)
    partial.received_bytes = max(partial.received_bytes, offset + len(content))


async def read_partial(partial: PartialUpload, size: int) -> memoryview:
    def read_file() -> memoryview:
        buffer = allocate_buffer(size)
        with partial.path.open("rb") as file:
            return buffer[: os.readv(file.fileno(), [buffer])]

    return await asyncio.to_thread(read_file)
