"""Decide whether a data directory holds everything that its replica has acknowledged."""

import os
import secrets
import threading
from pathlib import Path

from mirabel.common.files import create_directory, write_atomically

_FILE_NAME = "progress"
_RECORD_FORMAT = b"1 %s %020d\n"  # format version, lineage, count


def has_recovery_quorum(replica_count: int, current_count: int, unverified_count: int) -> bool:
    """Return whether the peers that answered hold everything that a majority has acknowledged.

    `current_count` peers have recovered or never restarted. `unverified_count` peers are still
    recovering, so their disks may be old too, and they count only if every peer answered: at most
    a minority of the disks is old. Neither count includes the caller.
    """
    peer_count = replica_count - 1
    return current_count > peer_count // 2 or current_count + unverified_count == peer_count


class ProgressCounter:
    """A count of acknowledgements, kept both in the data directory and on separate storage.

    A copy of the data directory has a lower count once the replica has acknowledged anything that
    the copy lacks. Without `progress_dir`, the counter does no I/O and proves nothing.
    """

    def __init__(self, data_dir: Path, progress_dir: Path | None) -> None:
        self._paths = [data_dir / _FILE_NAME, progress_dir / _FILE_NAME] if progress_dir else []
        self._lock = threading.Lock()
        self._lineage = b""
        self._count = 0
        self.is_current = False
        if not self._paths:
            # This run's acknowledgements go uncounted, so an earlier count must prove nothing.
            (data_dir / _FILE_NAME).unlink(missing_ok=True)
            return
        local, separate = (_read_record(path) for path in self._paths)
        if local and separate and local[0] == separate[0] and local[1] >= separate[1]:
            self._lineage, self._count = local
            self.is_current = True

    def advance(self) -> None:
        """Call this between an fsync and its acknowledgement. It blocks, and is thread-safe."""
        if not self._paths:
            return
        with self._lock:
            if not self.is_current:
                return
            self._count += 1
            # The data directory goes first, so that a crash in between leaves it current.
            for path in self._paths:
                with path.open("r+b", buffering=0) as file:
                    file.write(_RECORD_FORMAT % (self._lineage, self._count))
                    os.fdatasync(file)

    def mark_recovered(self) -> None:
        """Call this once everything recovered from the peers is durable. It blocks."""
        with self._lock:
            if self.is_current:
                return
            self._lineage = secrets.token_hex(16).encode()
            for path in self._paths:
                create_directory(path.parent)
                write_atomically(path, _RECORD_FORMAT % (self._lineage, self._count))
            self.is_current = True


def _read_record(path: Path) -> tuple[bytes, int] | None:
    try:
        version, lineage, count = path.read_bytes().split()
        return (lineage, int(count)) if version == b"1" else None
    except (FileNotFoundError, ValueError):
        return None
