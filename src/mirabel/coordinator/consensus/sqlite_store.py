"""The metadata store of a fleet with a single coordinator."""

import asyncio
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from mirabel.coordinator.metadata import Entry, MetadataUnavailableError

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS entries_v1 (
    key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL UNIQUE
);
"""
_COMPARE_AND_SWAP = """
INSERT OR REPLACE INTO entries_v1
SELECT :key, :value, (SELECT coalesce(max(revision), 0) + 1 FROM entries_v1)
WHERE :expected = coalesce((SELECT revision FROM entries_v1 WHERE key = :key), 0)
RETURNING revision
"""


class SqliteStore:
    """Each operation is one statement, and one thread runs them in order."""

    def __init__(self, path: Path, on_synced: Callable[[], None] = lambda: None) -> None:
        self._on_synced = on_synced  # runs between a write's fsync and its return
        self._path = path
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None
        self._is_closed = False

    async def read_key(self, key: str) -> Entry | None:
        rows = await self._execute(
            "SELECT value, revision FROM entries_v1 WHERE key = :key", key=key
        )
        return Entry(*rows[0]) if rows else None

    async def read_prefix(self, prefix: str, after_revision: int = 0) -> dict[str, Entry]:
        rows = await self._execute(
            "SELECT key, value, revision FROM entries_v1 "
            "WHERE revision > :revision AND substr(key, 1, length(:prefix)) = :prefix",
            prefix=prefix,
            revision=after_revision,
        )
        return {key: Entry(value, revision) for key, value, revision in rows}

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        rows = await self._execute(
            _COMPARE_AND_SWAP, key=key, value=value, expected=expected_revision
        )
        return int(rows[0][0]) if rows else None

    async def elect_leader(self, candidate_id: str) -> str | None:
        return candidate_id

    async def close(self) -> None:
        self._is_closed = True
        await asyncio.to_thread(self._executor.shutdown)
        if self._connection is not None:
            self._connection.close()

    async def _execute(self, statement: str, **parameters: object) -> list[Any]:
        def fetch_rows() -> list[Any]:
            if self._connection is None:
                connection = sqlite3.connect(
                    self._path, isolation_level=None, check_same_thread=False
                )
                connection.executescript(_SCHEMA)
                self._connection = connection
            rows = self._connection.execute(statement, parameters).fetchall()
            if rows and statement is _COMPARE_AND_SWAP:
                self._on_synced()
            return rows

        if self._is_closed:
            raise MetadataUnavailableError("the replica is stopping")
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, fetch_rows)
        except (sqlite3.Error, OSError) as error:
            raise MetadataUnavailableError(f"{self._path}: {error}") from error
