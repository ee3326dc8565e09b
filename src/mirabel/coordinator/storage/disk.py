"""The disk interface of the stores, and its implementation on a directory."""

import errno
import os
import shutil
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Protocol

from mirabel.common.files import Bytes, create_directory, sync_directory, write_atomically
from mirabel.coordinator.storage.buffers import BLOCK_BYTES, allocate_buffer, is_aligned

# Uploads leave this much free, so that the close that frees their space can still be written.
FREE_BYTES_MIN = 256 << 20


class CorruptDataError(Exception):
    """Stored bytes are missing or do not match their digest."""


def is_data_loss(error: OSError) -> bool:
    """Return whether a failed read blames the file, rather than a shortage that will pass."""
    return error.errno not in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def is_media_error(error: OSError) -> bool:
    """Return whether the device or the file system reports that the file's blocks are damaged."""
    return error.errno in (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


def read_if_intact(path: Path) -> bytes:
    """Return the content of `path`, or no bytes if it is missing or has a damaged block."""
    try:
        return path.read_bytes()
    except OSError as error:
        if isinstance(error, FileNotFoundError) or is_media_error(error):
            return b""
        raise


def check_free_space(directory: Path) -> None:
    free_bytes = shutil.disk_usage(directory).free
    if free_bytes < FREE_BYTES_MIN:
        message = f"{free_bytes} bytes are free, and uploads need more than {FREE_BYTES_MIN}"
        raise OSError(errno.ENOSPC, message, str(directory))


class Disk(Protocol):
    """A flat set of named files. Every method blocks, and raises `OSError` on failure."""

    def list_files(self) -> dict[str, int]:
        """Return each file's size in bytes."""

    def read_file(self, name: str) -> bytes: ...

    def replace_file(self, name: str, content: Bytes) -> None:
        """Replace the file atomically and durably."""

    def remove_file(self, name: str) -> None:
        """Remove the file if it exists. A power loss may bring it back."""

    def read_blocks(self, name: str, offset: int, size: int) -> Bytes:
        """Read up to `size` bytes from `offset`, a multiple of `BLOCK_BYTES`."""

    def write_blocks(self, name: str, offset: int, chunks: Sequence[Bytes]) -> None:
        """Write `chunks` durably from `offset`, each padded with zeros to whole blocks.

        An offset of 0 creates the file. After a failure any subset of the blocks may be present.
        """

    def sync_files(self, names: Iterable[str]) -> None:
        """Make the directory and these files durable; a killed process may have left them dirty."""


class DirectoryDisk:
    """A `Disk` on one directory. Block I/O bypasses the page cache if the file system permits.

    `on_synced` runs after each fsync, before the caller can acknowledge it.
    """

    def __init__(self, directory: Path, on_synced: Callable[[], None] = lambda: None) -> None:
        create_directory(directory)
        self._directory = directory
        self._on_synced = on_synced
        self._direct_flag = os.O_DIRECT

    def list_files(self) -> dict[str, int]:
        return {path.name: path.stat().st_size for path in self._directory.iterdir()}

    def read_file(self, name: str) -> bytes:
        return (self._directory / name).read_bytes()

    def replace_file(self, name: str, content: Bytes) -> None:
        write_atomically(self._directory / name, content)
        self._on_synced()

    def remove_file(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)

    def read_blocks(self, name: str, offset: int, size: int) -> Bytes:
        buffer = allocate_buffer(size + -size % BLOCK_BYTES)
        descriptor = self._open_file(name, os.O_RDONLY)
        try:
            return buffer[: min(size, os.preadv(descriptor, [buffer], offset))]
        finally:
            os.close(descriptor)

    def write_blocks(self, name: str, offset: int, chunks: Sequence[Bytes]) -> None:
        check_free_space(self._directory)
        buffers = [buffer for chunk in chunks for buffer in _align_chunk(memoryview(chunk))]
        descriptor = self._open_file(name, os.O_WRONLY | (0 if offset else os.O_CREAT))
        try:
            # Linux returns a short count, not an error, if the disk fills up during the write.
            if os.pwritev(descriptor, buffers, offset) != sum(map(len, buffers)):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(self._directory / name))
            os.fdatasync(descriptor)
        finally:
            os.close(descriptor)
        if offset == 0:
            sync_directory(self._directory)
        self._on_synced()

    def sync_files(self, names: Iterable[str]) -> None:
        for name in names:
            with (self._directory / name).open("rb") as file:
                os.fdatasync(file)
        sync_directory(self._directory)
        self._on_synced()

    def _open_file(self, name: str, flags: int) -> int:
        try:
            return os.open(self._directory / name, flags | self._direct_flag, 0o644)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        self._direct_flag = 0  # tmpfs before Linux 6.6 and some network file systems refuse it
        return os.open(self._directory / name, flags, 0o644)


def _align_chunk(chunk: memoryview) -> list[memoryview]:
    """Return block-aligned buffers that hold `chunk` and its padding, with minimal copying."""
    split = len(chunk) - len(chunk) % BLOCK_BYTES if is_aligned(chunk) else 0
    rest = chunk[split:]
    padding = bytes(-len(rest) % BLOCK_BYTES)
    copy = allocate_buffer(len(rest) + len(padding))
    copy[: len(rest)] = rest
    copy[len(rest) :] = padding
    return [buffer for buffer in (chunk[:split], copy) if buffer]
