"""The disk interface of the stores, and its implementation on a directory."""

import contextlib
import errno
import logging
import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Protocol

from mirabel.common.files import Bytes, create_directory, sync_directory, write_atomically
from mirabel.coordinator.storage.buffers import BLOCK_BYTES

logger = logging.getLogger(__name__)

# Uploads leave this much free, so that the close that frees their space can still be written.
FREE_BYTES_MIN = 256 << 20
PROBE_FILE_NAME = "probe"
# A name whose inode is damaged can be neither deleted nor replaced, so its successor gets this.
SPARE_SUFFIX = "~"
SPARE_COUNT_MAX = 8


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


def may_exist(path: Path) -> bool:
    """Like `Path.exists`, which raises if the inode is damaged."""
    return _is_inode_damaged(path) or path.exists()


def _is_inode_damaged(path: Path) -> bool:
    try:
        path.stat()
    except OSError as error:
        return is_media_error(error)
    return False


def clear_path(path: Path) -> Path:
    """Delete the directory `path`. Return it, or a free path beside it if damage prevents that."""
    candidates = [
        path.with_name(path.name + SPARE_SUFFIX * index) for index in range(SPARE_COUNT_MAX)
    ]
    for candidate in candidates[:-1]:
        try:
            shutil.rmtree(candidate)
        except FileNotFoundError:
            pass
        except OSError as error:
            if not is_media_error(error):
                raise
            shutil.rmtree(candidate, ignore_errors=True)  # it frees the rest
            continue
        return candidate
    return candidates[-1]


def evict_from_cache(path: Path) -> None:
    """Make the next read of a synced file come from the device. That read reports any failure."""
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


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

    def evict_file(self, name: str) -> None:
        """Make the next read of the file come from the device. It raises no error."""

    def replace_file(self, name: str, content: Bytes) -> None:
        """Replace the file atomically and durably."""

    def remove_file(self, name: str) -> None:
        """Remove the file if it exists. A power loss may bring it back."""

    def read_blocks(self, name: str, offset: int, size: int) -> Bytes:
        """Read up to `size` bytes from `offset`."""

    def write_probe(self) -> None:
        """Write and sync one block, and fail if the disk has no room for uploads."""

    def sync_files(self, names: Iterable[str]) -> None:
        """Make the directory and these files durable; a killed process may have left them dirty."""


class DirectoryDisk:
    """A `Disk` on one directory.

    `on_synced` runs after each fsync, before the caller can acknowledge it.
    """

    def __init__(self, directory: Path, on_synced: Callable[[], None] = lambda: None) -> None:
        if not may_exist(directory):
            create_directory(directory)
        self._directory = directory
        self._spare_paths: dict[str, Path] = {}  # by the name of a file whose inode is damaged
        self._on_synced = on_synced

    def list_files(self) -> dict[str, int]:
        sizes = {}
        with _skip_if_damaged(self._directory):
            for path in sorted(self._directory.iterdir()):
                with _skip_if_damaged(path):
                    sizes[name := path.name.rstrip(SPARE_SUFFIX)] = path.stat().st_size
                    if name != path.name:
                        self._spare_paths[name] = path
        return sizes

    def read_file(self, name: str) -> bytes:
        return self._get_path(name).read_bytes()

    def evict_file(self, name: str) -> None:
        evict_from_cache(self._get_path(name))

    def replace_file(self, name: str, content: Bytes) -> None:
        write_atomically(self._find_writable_path(name), content)
        self._on_synced()

    def remove_file(self, name: str) -> None:
        self._get_path(name).unlink(missing_ok=True)
        self._spare_paths.pop(name, None)

    def read_blocks(self, name: str, offset: int, size: int) -> Bytes:
        with self._get_path(name).open("rb", buffering=0) as file:
            return os.pread(file.fileno(), size, offset)

    def write_probe(self) -> None:
        check_free_space(self._directory)
        with self._find_writable_path(PROBE_FILE_NAME).open("wb", buffering=0) as file:
            file.write(bytes(BLOCK_BYTES))
            os.fdatasync(file)
        self._on_synced()

    def sync_files(self, names: Iterable[str]) -> None:
        for name in names:
            with _skip_if_damaged(path := self._get_path(name)), path.open("rb") as file:
                os.fdatasync(file)
        with _skip_if_damaged(self._directory):
            sync_directory(self._directory)
            self._on_synced()

    def _get_path(self, name: str) -> Path:
        return self._spare_paths.get(name) or self._directory / name

    def _find_writable_path(self, name: str) -> Path:
        path = self._get_path(name)
        while len(path.name) < len(name) + SPARE_COUNT_MAX:
            if not _is_inode_damaged(path):
                if path.name != name:
                    self._spare_paths[name] = path
                return path
            path = path.with_name(path.name + SPARE_SUFFIX)
        return self._get_path(name)  # the write reports the error


@contextlib.contextmanager
def _skip_if_damaged(path: Path) -> Iterator[None]:
    """A skipped file is unlisted or fails its verification, so a peer's copy replaces it."""
    try:
        yield
    except OSError as error:
        if not is_media_error(error):
            raise
        logger.error("file_damaged", extra={"file": str(path), "error": str(error)})
