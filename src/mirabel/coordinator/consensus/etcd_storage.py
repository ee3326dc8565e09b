"""The files of a replica's etcd member. Every method blocks on the disk.

A member's files are `data_dir/etcd/N` and its write-ahead log `etcd-wal/N`, which is in
`progress_dir` if there is one. The highest N that has both is current, so renaming a new log into
place replaces both atomically.
"""

import io
import itertools
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from mirabel.common.files import create_directory, sync_directory, write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.consensus import etcd_wal
from mirabel.coordinator.consensus.etcd_wal import EMPTY_LOG, LogPosition, Record

_READ_BYTES = 64 << 10

FileName = Annotated[str, msgspec.Meta(pattern=r"\A\w[\w.-]{0,99}\Z")]


class MemberArchive(Message, frozen=True):
    """A copy of a stopped member's files."""

    position: LogPosition
    segments: dict[FileName, bytes]  # in order
    snapshots: dict[FileName, bytes]  # including the database

    def read_records(self) -> Iterator[Record]:
        for segment in self.segments.values():
            yield from etcd_wal.read_records(io.BytesIO(segment))


class MemberStorage:
    def __init__(self, data_dir: Path, progress_dir: Path | None, suffix: str = "") -> None:
        self._data_root = data_dir.absolute() / f"etcd{suffix}"
        self._wal_root = (progress_dir or data_dir).absolute() / f"etcd-wal{suffix}"
        self._number = max(
            _list_numbers(self._data_root) & _list_numbers(self._wal_root),
            default=self._get_unused_number(),
        )

    @property
    def data_directory(self) -> Path:
        return self._data_root / str(self._number)

    @property
    def wal_directory(self) -> Path:
        return self._wal_root / str(self._number)

    def create_directories(self) -> None:
        """Create the parents durably. etcd does not sync them."""
        create_directory(self.data_directory / "member" / "snap")
        create_directory(self._wal_root)
        self.data_directory.chmod(0o700)

    def has_log(self) -> bool:
        return self.data_directory.is_dir() and bool(self._list_segments())

    def read_position(self) -> LogPosition:
        """Return the end of the log. The member may be running."""
        paths = self._list_segments()
        for first_index in reversed(range(len(paths))):
            position = etcd_wal.find_log_position(_read_records(paths[first_index:]))
            if position != EMPTY_LOG:
                return position
        return EMPTY_LOG

    def read_member_id(self) -> int | None:
        return etcd_wal.find_member_id(_read_records(self._list_segments()))

    def export_archive(self) -> MemberArchive:
        """Copy the files of the member, which must be stopped."""
        snapshot_paths = (self.data_directory / "member" / "snap").glob("*")
        return MemberArchive(
            position=self.read_position(),
            segments={
                path.name: etcd_wal.encode_segment(_read_records([path]))
                for path in self._list_segments()
            },
            snapshots={path.name: path.read_bytes() for path in snapshot_paths},
        )

    def install_archive(self, archive: MemberArchive, member_id: int) -> None:
        """Replace the member's files. A crash leaves either the old files or the new ones."""
        number = self._get_unused_number()
        _write_files(self._data_root / str(number) / "member" / "snap", archive.snapshots)
        segments = etcd_wal.replace_member_id(archive.segments.values(), member_id)
        partial_directory = self._wal_root / f"{number}.partial"
        _write_files(partial_directory, dict(zip(archive.segments, segments, strict=True)))
        partial_directory.rename(self._wal_root / str(number))
        sync_directory(self._wal_root)
        self._switch_to(number)

    def clear(self) -> None:
        """Delete the member's files. Call this only once the cluster has removed the member."""
        self._switch_to(self._get_unused_number())

    def _switch_to(self, number: int) -> None:
        self._number = number
        for root in (self._wal_root, self._data_root):
            for directory in root.glob("*"):
                if directory.name != str(number):
                    # The rename means that a crash cannot leave part of a log under a valid name.
                    deleted_directory = directory.rename(f"{directory}.deleted")
                    sync_directory(root)
                    shutil.rmtree(deleted_directory)

    def _get_unused_number(self) -> int:
        paths = itertools.chain(self._data_root.glob("[0-9]*"), self._wal_root.glob("[0-9]*"))
        return 1 + max((int(path.name.partition(".")[0]) for path in paths), default=0)

    def _list_segments(self) -> list[Path]:
        return sorted(self.wal_directory.glob("*.wal"))


def _list_numbers(root: Path) -> set[int]:
    return {int(path.name) for path in root.glob("*") if path.name.isdecimal()}


def _read_records(paths: list[Path]) -> Iterator[Record]:
    for path in paths:
        with path.open("rb", buffering=_READ_BYTES) as segment:
            # Readahead would zero-fill the preallocated tail, stalling the core for up to 70 ms.
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            yield from etcd_wal.read_records(segment)


def _write_files(directory: Path, contents: dict[str, bytes]) -> None:
    create_directory(directory)
    for name, content in contents.items():
        write_atomically(directory / name, content, mode=0o600)
