"""The files of a replica's etcd member. Only etcd writes their content. Every method blocks.

A member's files are `data_dir/etcd/N` and its write-ahead log `etcd-wal/N`, which is in
`progress_dir` if there is one. The highest N that has both is current.
"""

import logging
import secrets
import shutil
from pathlib import Path

from mirabel.common.files import (
    create_directory,
    remove_obsolete_file,
    sync_directory,
    write_atomically,
)
from mirabel.coordinator.consensus import etcd_wal
from mirabel.coordinator.storage.disk import is_media_error

logger = logging.getLogger(__name__)

RETAINED_DATABASE_PATTERN = "retained-*.db"
_DATABASE_PATH = Path("member/snap/db")
_READ_BYTES = 1 << 20


class MemberStorage:
    def __init__(self, data_dir: Path, progress_dir: Path | None, suffix: str = "") -> None:
        self._data_root = data_dir.absolute() / f"etcd{suffix}"
        self._wal_root = (progress_dir or data_dir).absolute() / f"etcd-wal{suffix}"
        self.log_record_path = data_dir / f"etcd-indices{suffix}"
        numbers = _list_numbers(self._data_root) & _list_numbers(self._wal_root)
        self._number = max(numbers, default=self._get_unused_number())

    @property
    def data_directory(self) -> Path:
        return self._data_root / str(self._number)

    @property
    def wal_directory(self) -> Path:
        return self._wal_root / str(self._number)

    @property
    def database_path(self) -> Path:
        return self.data_directory / _DATABASE_PATH

    @property
    def _learner_path(self) -> Path:
        return self.data_directory / "learner"

    @property
    def _removed_path(self) -> Path:
        return self.data_directory / "removed"

    def create_directories(self) -> None:
        """Create the parents durably. etcd does not sync them."""
        create_directory(self.data_directory / "member" / "snap")
        create_directory(self._wal_root)
        self.data_directory.chmod(0o700)

    def read_position(self) -> etcd_wal.LogPosition:
        """Return the end of the log, which is empty for a learner or a removed member.

        The member may be running.
        """
        if self._learner_path.exists() or self._removed_path.exists():
            return etcd_wal.EMPTY_LOG
        return etcd_wal.read_position(self._list_segments())

    def read_member_id(self) -> int | None:
        return etcd_wal.read_member_id(self._list_segments())

    def read_snapshot_position(self) -> etcd_wal.LogPosition:
        """Return the entry up to which the log is compacted."""
        return max(self._list_snapshots(), default=etcd_wal.EMPTY_LOG)

    def rewind_snapshot(self, position: etcd_wal.LogPosition) -> bool:
        """Return whether the stopped member will load every entry after `position`.

        etcd loads its log from its newest snapshot file, which holds only the membership. So delete
        the later files if the log has every entry since an earlier one.
        """
        snapshots = self._list_snapshots()
        start = max(
            item for item in (etcd_wal.EMPTY_LOG, *snapshots) if item.is_reached_by(position)
        )
        if later_paths := [path for item, path in snapshots.items() if item > start]:
            first_index = etcd_wal.read_first_index(self._list_segments())
            # A segment is `SEQUENCE-INDEX.wal`, and etcd requires one that begins by the snapshot.
            segment_index = int(self._list_segments()[0].stem.partition("-")[2], 16)
            if first_index is None or max(first_index - 1, segment_index) > start.last_index:
                return False
            for path in later_paths:
                path.unlink()
        return True

    def find_unreadable_file(self) -> Path | None:
        for path in [*self.data_directory.glob("member/snap/*"), *self._list_segments()]:
            try:
                with path.open("rb", buffering=0) as file:
                    while file.read(_READ_BYTES):
                        pass
            except OSError as error:
                if is_media_error(error):
                    return path
        return None

    def list_voter_directories(self) -> list[tuple[Path, Path]]:
        """Return the data and log directories of each voter, including one that was replaced."""
        return [
            (self._data_root / str(number), self._wal_root / str(number))
            for number in _list_numbers(self._data_root) & _list_numbers(self._wal_root)
            if not (self._data_root / str(number) / self._learner_path.name).exists()
        ]

    def retain_database(self) -> Path | None:
        """Return a hard link to the database, or `None` if there is no database or linking fails.

        etcd renames a leader's database over its own, unchecked. The link then keeps the old one.
        """
        if not self.database_path.exists():
            return None
        try:
            for path in self.data_directory.glob(RETAINED_DATABASE_PATTERN):
                if path.samefile(self.database_path):
                    return path
            name = RETAINED_DATABASE_PATTERN.replace("*", secrets.token_hex(4))
            (self.data_directory / name).hardlink_to(self.database_path)
            sync_directory(self.data_directory)
        except OSError as error:
            logger.warning("etcd_database_not_retained", extra={"error": str(error)})
            return None
        return self.data_directory / name

    def release_databases(self, verified_path: Path | None) -> None:
        """Delete the retained databases other than `verified_path`."""
        for path in set(self.data_directory.glob(RETAINED_DATABASE_PATTERN)) - {verified_path}:
            remove_obsolete_file(path)

    def list_overwritten_databases(self) -> list[Path]:
        """Return the retained databases that no voter's files include any more."""
        return [
            path
            for directory, _ in self.list_voter_directories()
            for path in directory.glob(RETAINED_DATABASE_PATTERN)
            if not ((current := directory / _DATABASE_PATH).exists() and path.samefile(current))
        ]

    def mark_removed(self) -> None:
        """Keep the current files from ever running again."""
        if self.data_directory.exists():
            write_atomically(self._removed_path, b"1\n")

    def has_snapshot(self) -> bool:
        """Return whether the log is compacted, so that a lagging peer would get the database."""
        return self.read_snapshot_position() != etcd_wal.EMPTY_LOG

    def switch_to_empty(self, is_learner: bool) -> None:
        """Use new directories. A voter's files are kept until `complete_join`."""
        if self._learner_path.exists():
            self._delete_members({self._number})
        # etcd's preallocated next segment holds no data, and the new member needs its 64 MB.
        for path in self._wal_root.glob("*/*.tmp"):
            path.unlink()
        self._number = self._get_unused_number()
        self.create_directories()
        if is_learner:
            write_atomically(self._learner_path, b"1\n")

    def complete_join(self) -> None:
        self._learner_path.unlink(missing_ok=True)
        sync_directory(self.data_directory)
        self._delete_members(set(range(self._get_unused_number())) - {self._number})

    def _list_snapshots(self) -> dict[etcd_wal.LogPosition, Path]:
        """Each file is named `TERM-INDEX.snap`."""
        return {
            etcd_wal.LogPosition(*(int(number, 16) for number in path.stem.split("-"))): path
            for path in self.data_directory.glob("member/snap/*-*.snap")
        }

    def _list_segments(self) -> list[Path]:
        return sorted(self.wal_directory.glob("*.wal"))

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
