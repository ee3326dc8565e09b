"""The metadata store of a fleet with a single coordinator.

SQLite takes a damaged frame of its write-ahead log for the log's end, and its pages have no
checksums. So each entry has a checksum in a second table, and the highest revision is recorded in a
separate file before any result depends on it.
"""

import asyncio
import contextlib
import os
import sqlite3
import zlib
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from mirabel.common.files import write_atomically
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError
from mirabel.coordinator.storage.disk import read_if_intact

T = TypeVar("T")

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS entries_v1 (
    key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL UNIQUE
);
CREATE TABLE IF NOT EXISTS checksums_v1 (
    key TEXT PRIMARY KEY, checksum INTEGER NOT NULL, checksum_revision INTEGER NOT NULL UNIQUE
);
"""
_COMPARE_AND_SWAP = """
INSERT OR REPLACE INTO entries_v1
SELECT :key, :value, (SELECT coalesce(max(revision), 0) + 1 FROM entries_v1)
WHERE :expected = coalesce((SELECT revision FROM entries_v1 WHERE key = :key), 0)
"""
# This also covers the entries that a release without checksums has written.
_ADD_CHECKSUMS = """
INSERT OR REPLACE INTO checksums_v1
SELECT key, compute_checksum(key, value, revision), revision FROM entries_v1
WHERE revision > (SELECT coalesce(max(checksum_revision), 0) FROM checksums_v1)
"""
_SELECT_ENTRIES = """
SELECT key, value, revision, checksum FROM entries_v1 LEFT JOIN checksums_v1 USING (key) WHERE
"""
_SELECT_LOST_KEYS = "SELECT key FROM checksums_v1 EXCEPT SELECT key FROM entries_v1"


class DamagedStoreError(MetadataUnavailableError):
    def __init__(self, path: Path, defect: str) -> None:
        super().__init__(f"{path} lost committed writes: {defect}; restore from a backup")


class SqliteStore:
    """Each operation is one transaction, and one thread runs them in order."""

    def __init__(
        self,
        path: Path,
        on_synced: Callable[[], None] = lambda: None,
        may_create: Callable[[], bool] = lambda: True,
    ) -> None:
        self._may_create = may_create
        self._on_synced = on_synced  # runs between a write's fsync and its return
        self._path = path
        self._revision_path = path.with_suffix(".revision")
        self._recorded_revision = 0
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None
        self._is_closed = False

    async def read_key(self, key: str) -> Entry | None:
        entries = await self._execute(lambda db: self._select_entries(db, "key = :key", key=key))
        return entries.get(key)

    async def read_prefix(self, prefix: str, after_revision: int = 0) -> dict[str, Entry]:
        condition = "revision > :revision AND substr(key, 1, length(:prefix)) = :prefix"
        return await self._execute(
            lambda db: self._select_entries(db, condition, prefix=prefix, revision=after_revision)
        )

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        return await self.swap_entries({key: Entry(value, expected_revision)})

    async def swap_entries(self, entries: Mapping[str, Entry]) -> int | None:
        def run_transaction(connection: sqlite3.Connection) -> int | None:
            with connection:
                for key, entry in entries.items():
                    parameters = {"key": key, "value": entry.value, "expected": entry.revision}
                    if not connection.execute(_COMPARE_AND_SWAP, parameters).rowcount:
                        connection.rollback()
                        return None
                connection.execute(_ADD_CHECKSUMS)
                return _select_revision(connection)

        return await self._execute(run_transaction)

    async def elect_leader(self, candidate_id: str | None) -> str | None:
        return candidate_id

    async def close(self) -> None:
        self._is_closed = True
        await asyncio.to_thread(self._executor.shutdown)
        if self._connection is not None:
            self._connection.close()

    async def _execute(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        def run_operation() -> T:
            self._connection = self._connection or self._open_database()
            result = operation(self._connection)
            self._record_revision(_select_revision(self._connection))
            return result

        if self._is_closed:
            raise MetadataUnavailableError("the replica is stopping")
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, run_operation)
        except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
            if _is_damage(error, self._path):
                raise DamagedStoreError(self._path, str(error)) from error
            raise MetadataUnavailableError(f"{self._path}: {error}") from error

    def _open_database(self) -> sqlite3.Connection:
        if not (self._path.exists() or self._may_create()):
            raise MetadataUnavailableError(f"{self._path} does not exist")
        with contextlib.ExitStack() as stack:
            connection = sqlite3.connect(self._path, check_same_thread=False)
            stack.callback(connection.close)
            connection.create_function("compute_checksum", 3, _compute_checksum)
            connection.executescript(_SCHEMA)
            with connection:
                self._verify_database(connection)
            stack.pop_all()
        return connection

    def _verify_database(self, connection: sqlite3.Connection) -> None:
        if (report := connection.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
            raise DamagedStoreError(self._path, report)
        with contextlib.suppress(zlib.error):  # a lost record proves nothing
            self._recorded_revision = int(zlib.decompress(read_if_intact(self._revision_path)))
        if (revision := _select_revision(connection)) < self._recorded_revision:
            defect = f"it is at revision {revision}, expected at least {self._recorded_revision}"
            raise DamagedStoreError(self._path, defect)
        if row := connection.execute(_SELECT_LOST_KEYS).fetchone():
            raise DamagedStoreError(self._path, f"key {row[0]!r} is missing")
        connection.execute(_ADD_CHECKSUMS)
        self._select_entries(connection, "1")

    def _select_entries(
        self, connection: sqlite3.Connection, condition: str, **parameters: object
    ) -> dict[str, Entry]:
        rows = connection.execute(_SELECT_ENTRIES + condition, parameters).fetchall()
        for key, value, revision, checksum in rows:
            if checksum != _compute_checksum(key, value, revision):
                raise DamagedStoreError(self._path, f"key {key!r} has a wrong checksum")
        return {key: Entry(value, revision) for key, value, revision, _ in rows}

    def _record_revision(self, revision: int) -> None:
        if revision > self._recorded_revision:
            # zlib adds a checksum.
            write_atomically(self._revision_path, zlib.compress(b"%d" % revision))
            self._on_synced()
            self._recorded_revision = revision


def _is_damage(error: Exception, path: Path) -> bool:
    """The statements are constant, so only a changed schema or row makes one invalid."""
    if isinstance(error, sqlite3.OperationalError):
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)  # none for invalid UTF-8
        # A byte of the header can declare a later format, which SQLite only reads.
        has_wrong_header = code == sqlite3.SQLITE_READONLY and os.access(path, os.W_OK)
        return code == sqlite3.SQLITE_ERROR or has_wrong_header
    # `sqlite3` cannot decode a message that quotes a damaged schema.
    return isinstance(error, sqlite3.DatabaseError | UnicodeDecodeError)


def _select_revision(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT max(revision) FROM entries_v1").fetchall()[0][0] or 0)


def _compute_checksum(key: str, value: bytes | str, revision: int) -> int:
    """Damage can change the type of a column, which gives a checksum that matches none."""
    if not isinstance(value, bytes):
        return -1
    return zlib.crc32(value, zlib.crc32(f"{revision} {key} ".encode()))
