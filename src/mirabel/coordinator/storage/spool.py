"""The files that uploads are received into. They are soft state: nothing is synced.

A complete upload's file is removed within a second, so it normally never leaves the page cache. An
interrupted one's stays until its round is decided, so that the box can resume.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from mirabel.coordinator.storage.buffers import allocate_buffer


@dataclass(slots=True, eq=False)
class SpoolFile:
    path: Path
    round: int
    box_id: str
    digest: str
    request_count: int = 0


class UploadSpool:
    """Only a box's newest file can be resumed. An older one lasts as long as its requests.

    A stale connection and its successor may write to one file together. They carry the same bytes
    for the same offsets, and the digest is verified at the end.
    """

    def __init__(self, directory: Path) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._paths = (directory / str(number) for number in itertools.count())
        self._resumable: dict[str, SpoolFile] = {}  # by box
        self._executor = ThreadPoolExecutor(1, "spool")

    @contextlib.contextmanager
    def create_temporary_path(self) -> Iterator[Path]:
        path = next(self._paths)
        try:
            yield path
        finally:
            self._remove_file(path)

    @contextlib.contextmanager
    def open_file(
        self, round_number: int, box_id: str, digest: str, resumes: bool
    ) -> Iterator[SpoolFile]:
        """Yield the box's resumable file if it `resumes` that upload, and otherwise a new one."""
        file = self._resumable.get(box_id)
        if not (resumes and file and (file.round, file.digest) == (round_number, digest)):
            if file and not resumes:
                self.discard_file(file)
            file = SpoolFile(next(self._paths), round_number, box_id, digest)
            if not resumes:
                self._resumable[box_id] = file
        file.request_count += 1
        try:
            yield file
        finally:
            file.request_count -= 1
            if self._resumable.get(box_id) is not file:
                self.discard_file(file)

    def get_resumable(self, round_number: int, box_id: str) -> SpoolFile | None:
        file = self._resumable.get(box_id)
        return file if file and file.round == round_number else None

    def discard_file(self, file: SpoolFile) -> None:
        """Remove the file once no request uses it."""
        if self._resumable.get(file.box_id) is file:
            del self._resumable[file.box_id]
        if not file.request_count:
            self._remove_file(file.path)

    def prune_rounds(self, decided_round: int) -> None:
        """Remove the files up to `decided_round` at once, which stops the transfers into them."""
        for file in [item for item in self._resumable.values() if item.round <= decided_round]:
            del self._resumable[file.box_id]
            self._remove_file(file.path)

    async def count_received_bytes(self, file: SpoolFile) -> int:
        try:
            return (await asyncio.wrap_future(self._executor.submit(file.path.stat))).st_size
        except FileNotFoundError:
            return 0

    async def read_file_sizes(self, files: Sequence[SpoolFile]) -> list[int]:
        """Return 0 for a file that is missing or unreadable."""

        def read_size(file: SpoolFile) -> int:
            try:
                return file.path.stat().st_size
            except OSError:
                return 0

        # In `_executor`, thousands of files would delay the boxes' requests for their offsets.
        return await asyncio.to_thread(lambda: [read_size(file) for file in files])

    def _remove_file(self, path: Path) -> None:
        self._executor.submit(path.unlink, missing_ok=True)


def read_spooled(path: Path, offset: int, size: int) -> memoryview:
    """Return up to `size` bytes in a block-aligned buffer. It blocks."""
    buffer = allocate_buffer(size)
    with path.open("rb", buffering=0) as file:
        return buffer[: os.preadv(file.fileno(), [buffer], offset)]
