"""The files of a replica's etcd member. Only etcd writes their content. Every method blocks.

A member's files are `data_dir/etcd/N` and its write-ahead log `etcd-wal/N`, which is in
`progress_dir` if there is one. The highest N that has both is current.
"""

import contextlib
import shutil
import zlib
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import create_directory, sync_directory, write_atomically
from mirabel.coordinator.consensus import etcd_wal


class MemberStorage:
    def __init__(self, data_dir: Path, progress_dir: Path | None, suffix: str = "") -> None:
        self._data_root = data_dir.absolute() / f"etcd{suffix}"
        self._wal_root = (progress_dir or data_dir).absolute() / f"etcd-wal{suffix}"
        self._indices_path = data_dir / f"etcd-indices{suffix}"
        numbers = _list_numbers(self._data_root) & _list_numbers(self._wal_root)
        self._number = max(numbers, default=self._get_unused_number())

    @property
    def data_directory(self) -> Path:
        return self._data_root / str(self._number)

    @property
    def wal_directory(self) -> Path:
        return self._wal_root / str(self._number)

    @property
    def _learner_path(self) -> Path:
        return self.data_directory / "learner"

    def create_directories(self) -> None:
        """Create the parents durably. etcd does not sync them."""
        create_directory(self.data_directory / "member" / "snap")
        create_directory(self._wal_root)
        self.data_directory.chmod(0o700)

    def read_position(self) -> etcd_wal.LogPosition:
        """Return the end of the log, which is empty for a learner. The member may be running."""
        if self._learner_path.exists():
            return etcd_wal.EMPTY_LOG
        return etcd_wal.read_position(sorted(self.wal_directory.glob("*.wal")))

    def switch_to_empty(self, is_learner: bool) -> None:
        """Use new directories. A voter's files are kept until `complete_join`."""
        if self._learner_path.exists():
            self._delete_members({self._number})
        self._number = self._get_unused_number()
        self.create_directories()
        if is_learner:
            write_atomically(self._learner_path, b"1\n")

    def complete_join(self) -> None:
        self._learner_path.unlink(missing_ok=True)
        sync_directory(self.data_directory)
        self._delete_members(set(range(self._get_unused_number())) - {self._number})

    def read_log_indices(self) -> dict[str, int]:
        """Return an index that each replica's log has reached. A damaged file proves nothing."""
        with contextlib.suppress(FileNotFoundError, zlib.error, msgspec.DecodeError):
            content = zlib.decompress(self._indices_path.read_bytes())  # it has a checksum
            return msgspec.json.decode(content, type=tuple[Literal[1], dict[str, int]])[1]
        return {}

    def write_log_indices(self, log_indices: dict[str, int]) -> None:
        write_atomically(self._indices_path, zlib.compress(msgspec.json.encode((1, log_indices))))

    def _delete_members(self, numbers: set[int]) -> None:
        for root in (self._wal_root, self._data_root):
            for number in _list_numbers(root) & numbers:
                # The rename means that a crash cannot leave part of a log under a valid name.
                (root / str(number)).rename(root / f"{number}.deleted")
                sync_directory(root)
            for directory in root.glob("*.deleted"):
                shutil.rmtree(directory)

    def _get_unused_number(self) -> int:
        paths = [*self._data_root.glob("[0-9]*"), *self._wal_root.glob("[0-9]*")]
        return 1 + max((int(path.name.partition(".")[0]) for path in paths), default=0)


def _list_numbers(root: Path) -> set[int]:
    return {int(path.name) for path in root.glob("*") if path.name.isdecimal()}
