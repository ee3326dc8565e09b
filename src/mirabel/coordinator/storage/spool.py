"""The files that uploads are received into. They are soft state: nothing is synced.

A complete upload's file stays until its round is decided. So does an interrupted one's, so that the
box can resume.
"""

import asyncio
import contextlib
import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from mirabel.common.files import Bytes
from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.coordinator.storage.disk import check_free_space, clear_path


@dataclass(slots=True, eq=False)
class SpoolFile:
    path: Path
    round: int
    box_id: str
    digest: str
    request_count: int = 0


@dataclass(frozen=True, slots=True, eq=False)
class CompleteFile:
    path: Path
    offset: int  # of the payload
    size: int
    remove_file: Callable[[Path], None]

    def read_payload(self) -> Bytes:
        return read_spooled(self.path, self.offset, self.size)

    def remove(self) -> None:
        self.remove_file(self.path)


class UploadSpool:
    """Only a box's newest file can be resumed. An older one lasts as long as its requests.

    A stale connection and its successor may write to one file together. They carry the same bytes
    for the same offsets, and the digest is verified at the end.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = clear_path(directory)
        self._directory.mkdir(mode=0o700)  # a single box's update reveals its images
        self._numbers = itertools.count()  # several threads draw from it
        self._resumable: dict[str, SpoolFile] = {}  # by box
        self._executor = ThreadPoolExecutor(1, "spool")

    @contextlib.contextmanager
    def create_temporary_path(self) -> Iterator[Path]:
        """The block must raise, or pass the path to `keep_file`."""
        path = self._create_path()
        try:
            yield path
        except BaseException:
            self._remove_file(path)
            raise

    @contextlib.contextmanager
    def open_file(
        self, round_number: int, box_id: str, digest: str, resumes: bool
    ) -> Iterator[SpoolFile]:
        """Yield the box's resumable file if it `resumes` that upload, and otherwise a new one."""
        file = self._resumable.get(box_id)
        if not (resumes and file and (file.round, file.digest) == (round_number, digest)):
            if file and not resumes:
                self.discard_file(file)
            file = SpoolFile(self._create_path(), round_number, box_id, digest)
            if not resumes:
                self._resumable[box_id] = file
        file.request_count += 1
        try:
            yield file
        finally:
            file.request_count -= 1
            if self._resumable.get(box_id) is not file:
                self.discard_file(file)

    def keep_file(self, path: Path, offset: int, size: int) -> CompleteFile:
        """Move the file out of the reach of any transfer that still writes to `path`. It blocks."""
        return CompleteFile(path.rename(self._create_path()), offset, size, self._remove_file)

    def keep_ranges(self, path: Path, ranges: Sequence[tuple[int, int]]) -> list[CompleteFile]:
        """Like `keep_file`, for each offset and size. The last one's removal deletes the file."""
        kept_path, removal_counts = path.rename(self._create_path()), itertools.count(1)

        def remove_range(path: Path) -> None:
            if next(removal_counts) == len(ranges):
                self._remove_file(path)

        return [CompleteFile(kept_path, *item, remove_range) for item in ranges]

    def write_payload(self, payload: Bytes) -> CompleteFile:
        """It blocks."""
        check_free_space(self._directory)
        with self.create_temporary_path() as path:
            path.write_bytes(payload)
            return self.keep_file(path, 0, len(payload))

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

    def _create_path(self) -> Path:
        return self._directory / str(next(self._numbers))

    def _remove_file(self, path: Path) -> None:
        self._executor.submit(path.unlink, missing_ok=True)


def read_spooled(path: Path, offset: int, size: int) -> memoryview:
    """Return up to `size` bytes. It blocks."""
    buffer = allocate_buffer(size)
    with open_descriptor(path) as descriptor:
        return buffer[: os.preadv(descriptor, [buffer], offset)]


@contextlib.contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    """Each system call ends in a wait for the GIL, and a file object makes twice as many."""
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
