"""Decide whether a data directory holds everything that its replica has acknowledged."""

import os
import secrets
import threading
from pathlib import Path

from mirabel.common.files import create_directory, sync_directory, write_atomically
from mirabel.coordinator.storage.disk import may_exist, read_if_intact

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
    the copy lacks. Without `progress_dir`, nothing is counted.
    """

    def __init__(self, data_dir: Path, progress_dir: Path | None, suffix: str = "") -> None:
        name = f"progress{suffix}"
        self._paths = [data_dir / name, progress_dir / name] if progress_dir else []
        self._incomplete_path = data_dir / "incomplete"
        self._lock = threading.Lock()
        self._has_recovered = self._has_revoked_lineage = False
        if not progress_dir:
            # This run's acknowledgements go uncounted, so an earlier count must prove nothing.
            (data_dir / name).unlink(missing_ok=True)
        self.read_records()

    def read_records(self) -> None:
        """Compare the two records. Call this only before the replica acknowledges anything."""
        local, separate = map(_read_record, self._paths) if self._paths else (None, None)
        self._lineage, self._count = local or (b"", 0)
        self._may_records_differ = local != separate
        self.has_counted = any(map(may_exist, self._paths))
        self.is_rolled_back = bool(
            separate and (self._lineage != separate[0] or self._count < separate[1])
        )
        # Whether the directory is known to lack something. Not even the operator overrides this.
        self.is_old = self.is_rolled_back or may_exist(self._incomplete_path)
        self.is_current = bool(separate and not self.is_old and self._count <= separate[1] + 1)

    def advance(self) -> None:
        """Call this between an fsync and its acknowledgement. It blocks, and is thread-safe."""
        if not self._paths:
            return
        with self._lock:
            if not self.is_current:
                return
            # The lead must stay at most one. Repeating the count instead would give two writes
            # one number, so a copy from between them would pass for current.
            if self._may_records_differ:
                self._write_count()
            self._count += 1
            self._write_count()

    def _write_count(self) -> None:
        self._may_records_differ = True
        # The data directory goes first, so that a crash in between leaves it current.
        for path in self._paths:
            with path.open("r+b", buffering=0) as file:
                file.write(_RECORD_FORMAT % (self._lineage, self._count))
                os.fdatasync(file)
        self._may_records_differ = False

    def revoke_lineage(self) -> None:
        """Call this before the store acknowledges anything. It blocks.

        A rolled-back directory's votes are not counted. The directory that matches the separate
        record lacks them, so it must not be current if it returns.
        """
        with self._lock:
            if self.is_rolled_back and not (self._has_recovered or self._has_revoked_lineage):
                write_atomically(self._paths[1], _RECORD_FORMAT % (_create_lineage(), 0))
                self._has_revoked_lineage = True

    def mark_incomplete(self) -> None:
        """Record that the directory was empty or old, until `mark_recovered`. It blocks."""
        with self._lock:
            if not (self._has_recovered or may_exist(self._incomplete_path)):
                self.is_current, self.is_old = False, True
                write_atomically(self._incomplete_path, b"1\n")

    def mark_recovered(self) -> None:
        """Call this once everything recovered from the peers is durable. It blocks."""
        with self._lock:
            if not self.is_current:
                self._lineage = _create_lineage()
                for path in self._paths:
                    create_directory(path.parent)
                    write_atomically(path, _RECORD_FORMAT % (self._lineage, self._count))
                self._incomplete_path.unlink(missing_ok=True)
                sync_directory(self._incomplete_path.parent)
            self.is_current, self.is_old, self._has_recovered = True, False, True


def _create_lineage() -> bytes:
    return secrets.token_hex(16).encode()


def _read_record(path: Path) -> tuple[bytes, int] | None:
    try:
        version, lineage, count = read_if_intact(path).split()
        return (lineage, int(count)) if version == b"1" else None
    except ValueError:
        return None
