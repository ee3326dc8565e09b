"""Delete the files of the frame store's segments, and retry the deletions that fail."""

import contextlib
import logging
from pathlib import Path

from mirabel.common.files import sync_directory

logger = logging.getLogger(__name__)

TOMBSTONE_SUFFIX = ".deleted"

_PENDING_COUNT_MAX = 256


class SegmentDeleter:
    """A segment whose files remain gets a tombstone, an empty file, and no boot may load it.

    Later segments, which record that its ids repeated, may be deleted before it.
    """

    def __init__(self, default_file_bytes: int) -> None:
        """A file whose size cannot be read counts as `default_file_bytes`."""
        self._default_file_bytes = default_file_bytes
        self.pending_bytes: dict[Path, int] = {}  # by the index's path

    def count_bytes(self) -> int:
        """Any thread may call this."""
        return sum(self.pending_bytes.copy().values())

    def delete_segment(self, index_path: Path, can_defer: bool = True) -> None:
        """Raise `OSError` unless the files are gone or have a durable tombstone."""
        try:
            _unlink_files(index_path)
        except OSError as error:
            if not can_defer or len(self.pending_bytes) >= _PENDING_COUNT_MAX:
                raise
            index_path.with_suffix(TOMBSTONE_SUFFIX).touch()
            sync_directory(index_path.parent)
            paths = (index_path, index_path.with_suffix(".data"))
            self.pending_bytes[index_path] = sum(map(self._read_file_size, paths))
            logger.warning("stored_frames_failed", extra={"error": str(error)})

    def retry_deletions(self) -> None:
        for index_path in list(self.pending_bytes):
            with contextlib.suppress(OSError):
                _unlink_files(index_path)
                del self.pending_bytes[index_path]

    def _read_file_size(self, path: Path) -> int:
        try:
            return path.stat().st_size
        except FileNotFoundError:
            return 0
        except OSError:
            return self._default_file_bytes


def can_delete_file(directory: Path) -> bool:
    """Return whether a new file in `directory` can be created and deleted."""
    path = directory / "deletion_probe"
    try:
        path.touch()
        path.unlink()
    except OSError:
        return False
    return True


def _unlink_files(index_path: Path) -> None:
    index_path.with_suffix(".data").unlink(missing_ok=True)
    try:
        index_path.unlink(missing_ok=True)
    except IsADirectoryError:
        index_path.rmdir()
    if (tombstone_path := index_path.with_suffix(TOMBSTONE_SUFFIX)).exists():
        sync_directory(index_path.parent)
        tombstone_path.unlink()
