"""Atomic file replacement, content digests and data directory ownership."""

import contextlib
import errno
import fcntl
import hashlib
import logging
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import blake3

from mirabel.common.errors import OperationError

logger = logging.getLogger(__name__)

RAISED_DIRECTORY_FORMAT = 4

Bytes = bytes | bytearray | memoryview

_COPY_CHUNK_BYTES = 256 << 10
_SECTOR_BYTES = 512


def compute_digest(content: Bytes) -> str:
    """Return the BLAKE3 digest of `content` in hexadecimal."""
    return blake3.blake3(content).hexdigest()


def compute_file_digest(path: Path) -> str:
    """As `compute_digest`, without holding the content. Raise `OSError`."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, blake3.blake3).hexdigest()  # type: ignore[type-var]


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def link_durably(existing: Path, path: Path) -> None:
    """Give the durable file `existing` the further name `path`."""
    descriptor = os.open(existing, os.O_RDONLY)
    try:
        os.link(existing, path)
        os.fsync(descriptor)  # its link count
    finally:
        os.close(descriptor)
    sync_directory(path.parent)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)


def copy_sparse_file(source: str | Path, destination: str | Path) -> None:
    """Skip holes. Reading etcd's preallocated log zeroes pages for long enough to stall servers."""
    with Path(source).open("rb") as reader, Path(destination).open("wb") as writer:
        # Pages that are read ahead would count as data.
        os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        size = os.fstat(reader.fileno()).st_size
        writer.truncate(size)
        offset = 0
        while offset < size:
            try:
                offset = os.lseek(reader.fileno(), offset, os.SEEK_DATA)
            except OSError as error:
                if error.errno == errno.ENXIO:  # only a hole remains
                    break
                raise
            os.pwrite(writer.fileno(), os.pread(reader.fileno(), _COPY_CHUNK_BYTES, offset), offset)
            offset += _COPY_CHUNK_BYTES
    shutil.copymode(source, destination)


def write_atomically(
    path: Path, content: Bytes, *, durable: bool = True, mode: int = 0o644
) -> None:
    """Replace `path` so that readers see either the old or the new content.

    With `durable`, the new content survives a power loss once this function returns. A crash can
    leave a `.*.tmp` file, which `open_data_directory` removes.
    """
    with open_replacement(path, durable=durable, mode=mode) as file:
        file.write(content)


def write_sector(path: Path, text: bytes) -> None:
    """As `write_atomically`, with a sixth of its CPU time, for JSON that no other process reads.

    Spaces pad `text` to one sector, which a disk overwrites whole or not at all.
    """
    content = text.ljust(_SECTOR_BYTES)
    with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:  # noqa: PTH123
        is_one_sector = os.fstat(file.fileno()).st_size == len(content) == _SECTOR_BYTES
        if is_one_sector and file.write(content) == _SECTOR_BYTES:
            return os.fdatasync(file.fileno())
    return write_atomically(path, content)


@contextlib.contextmanager
def open_replacement(path: Path, *, durable: bool = True, mode: int = 0o644) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path`, as `write_atomically` does, if the block succeeds."""
    try:
        descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.", suffix=".tmp")
    except OSError as error:
        error.filename = str(path)  # the temporary name means nothing to the user
        raise
    temporary_path = Path(name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            yield file
            if durable:
                file.flush()
                os.fsync(descriptor)
        try:
            temporary_path.replace(path)
        except OSError as error:  # a random name would make each failure look like a new cause
            raise OSError(error.errno, error.strerror, str(path)) from None
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    if durable:
        sync_directory(path.parent)


def lock_directory(directory: Path) -> int:
    """Lock `directory` until every copy of the returned descriptor is closed."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise OperationError(f"{directory} is in use by another process") from None
    return descriptor


def open_data_directory(directory: Path, format_name: str, format_version: int) -> int:
    """Create or open a node's data directory, check its format and return its lock descriptor."""
    create_directory(directory)
    descriptor = lock_directory(directory)
    format_path = directory / "FORMAT"
    expected = f"{format_name} {format_version}"
    if not format_path.exists():
        write_atomically(format_path, f"{expected}\n".encode())
    actual = format_path.read_text(errors="replace").strip()
    if actual not in (expected, f"{format_name} {RAISED_DIRECTORY_FORMAT}"):
        os.close(descriptor)
        raise OperationError(f"{format_path}: format is {actual[:80]!r}, expected {expected!r}")
    # `rglob` would compile its pattern in every forked box: journal/box-memory.md.
    for parent, _, names in os.walk(directory):
        for name in names:
            if name.startswith(".") and name.endswith(".tmp"):
                remove_obsolete_file(Path(parent, name))
    return descriptor


def raise_directory_format(directory: Path) -> None:
    """Make release 0.4.0 and older refuse a directory of `open_data_directory`."""
    with contextlib.suppress(FileNotFoundError):
        format_name, _, version = (directory / "FORMAT").read_text().strip().rpartition(" ")
        if version != str(RAISED_DIRECTORY_FORMAT):
            content = f"{format_name} {RAISED_DIRECTORY_FORMAT}\n".encode()
            write_atomically(directory / "FORMAT", content)


def remove_obsolete_file(path: Path) -> None:
    """Only log a failure: a file that cannot be deleted must not prevent later writes."""
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        logger.warning("obsolete_file_not_removed", extra={"error": str(error)})


def remove_temporary_files(path: Path) -> None:
    """Remove what interrupted replacements of `path` left. Other nodes may share its directory."""
    with contextlib.suppress(OSError):
        for sibling in path.parent.iterdir():
            if sibling.suffix == ".tmp" and sibling.stem.rpartition(".")[0] == f".{path.name}":
                remove_obsolete_file(sibling)
