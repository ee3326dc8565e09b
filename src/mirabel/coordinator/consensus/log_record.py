"""How far each replica's etcd log has reached. It exposes a log that has become shorter.

etcd cannot tell a lost tail from a write that a crash tore, and it acknowledges entries by itself.
So a replica saves the end of its log here before it confirms any result of the store.
"""

import asyncio
import contextlib
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import write_atomically
from mirabel.coordinator.consensus.etcd_wal import LogPosition
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.storage.disk import read_if_intact


class _Content(msgspec.Struct, array_like=True):
    format: Literal[1, 2]
    indices: dict[str, int]  # by replica id
    # Of this replica's own log. Format 1 has none, and was saved up to a second late.
    term: int = 0


class LogRecord:
    def __init__(self, path: Path, own_id: str, progress: ProgressCounter) -> None:
        self._path = path
        self._own_id = own_id
        self._progress = progress
        self._content = _Content(2, {})
        with contextlib.suppress(zlib.error, msgspec.DecodeError):
            stored = msgspec.json.decode(zlib.decompress(read_if_intact(path)), type=_Content)
            self._content = _Content(2, stored.indices, stored.term)
        self._saved = msgspec.json.encode(self._content)
        # Every operation of the store waits for this thread, so it must not queue behind uploads.
        self._executor = ThreadPoolExecutor(1, "log-record")

    @property
    def is_empty(self) -> bool:
        return not self._content.indices

    @property
    def own_position(self) -> LogPosition:
        """A lower bound of the log's last term and index. Term 0 means that none was saved."""
        return LogPosition(self._content.term, self.get_index(self._own_id))

    def get_index(self, replica_id: str) -> int:
        return self._content.indices.get(replica_id, 0)

    def observe_index(self, replica_id: str, index: int) -> None:
        if index > self.get_index(replica_id):
            self._content.indices[replica_id] = index

    def observe_own_position(self, position: LogPosition) -> None:
        self._content.term = max(self._content.term, position.last_term)
        self.observe_index(self._own_id, position.last_index)

    async def save(self) -> None:
        """Return once everything observed so far is durable. Concurrent calls share a write."""
        if msgspec.json.encode(self._content) != self._saved:
            await asyncio.get_running_loop().run_in_executor(self._executor, self._write_file)

    def _write_file(self) -> None:
        if (content := msgspec.json.encode(self._content)) != self._saved:
            write_atomically(self._path, zlib.compress(content))  # zlib adds a checksum
            self._progress.advance()
            self._saved = content
