"""Disk space that is kept allocated, so that a full disk can store a withdrawn model's successor.

The file has no content that matters, and may be deleted at any time.
"""

import contextlib
import os
import shutil
from pathlib import Path

_RECORD_BYTES = 256 << 10  # for the task history, the selection and concurrent label writes


class SpaceReserve:
    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / "space_reserve"
        self._model_bytes = 0  # what the file is known to have room for

    def has_capacity(self, model_bytes: int) -> bool:
        """This does no I/O, and is False until `allocate_space` has succeeded."""
        return self._model_bytes >= model_bytes

    def allocate_space(self, model_bytes: int) -> None:
        """Do nothing if the disk fails, or if this would take over half of its free space."""
        byte_count = model_bytes + _RECORD_BYTES
        with contextlib.suppress(OSError):
            if (missing_bytes := byte_count - self.read_size()) > 0:
                if shutil.disk_usage(self._path.parent).free < 2 * missing_bytes:
                    return
                with self._path.open("ab") as file:
                    os.posix_fallocate(file.fileno(), 0, byte_count)
            self._model_bytes = model_bytes

    def read_size(self) -> int:
        with contextlib.suppress(OSError):
            return self._path.stat().st_size
        return 0

    def release_space(self) -> None:
        """Call this directly before the write, since any process can take the space."""
        self._model_bytes = 0
        with contextlib.suppress(OSError):  # the write reports a disk that has failed
            self._path.unlink()
