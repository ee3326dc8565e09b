"""One replica's copies of the uploads of undecided rounds, and its fence.

The fence is the highest round for which this replica takes no more uploads. `append_upload` checks
it and queues the record without yielding, and `fence_round` raises it and then waits for the queue.
So every append that is ever acknowledged is in the inventory that follows the fence.
"""

import asyncio
import logging
import re
import secrets
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from mirabel.common.files import Bytes
from mirabel.coordinator.storage.disk import CorruptDataError, Disk, is_data_loss
from mirabel.coordinator.storage.segments import (
    StoredUpload,
    UploadEntry,
    encode_header,
    pad_size,
    read_payload,
    scan_segment,
)

logger = logging.getLogger(__name__)

# More unsynced data than this delays etcd's fsyncs on the same disk enough to cause elections.
GROUP_BYTES_MAX = 16 << 20
GROUP_RECORDS_MAX = 256  # three buffers each, and IOV_MAX is 1024
SEGMENT_BYTES_MAX = 1 << 30

_SEGMENT_PATTERN = re.compile(r"(\d+)-[0-9a-f]+\.segment")
# A fence is an empty file, so it has no content to corrupt and needs no data block.
_FENCE_PATTERN = re.compile(r"(\d+)\.fence")


class RoundFencedError(Exception):
    """The round takes no more uploads."""


class ConflictingUploadError(Exception):
    """The box has already stored a different update for the round."""


class _Append(NamedTuple):
    entry: UploadEntry
    payload: Bytes
    result: asyncio.Future[OSError | None]


@dataclass(slots=True)
class _Segment:
    round: int
    name: str
    size: int = 0


class UploadLog:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.fenced_round = 0
        self._durable_fenced_round = 0
        # By round, box and digest. Only recovery can give one box two digests.
        self._uploads: dict[int, dict[str, dict[str, StoredUpload]]] = defaultdict(dict)
        self._pending: dict[tuple[int, str], _Append] = {}
        self._group: list[_Append] = []  # the pending appends that are being written
        self._has_pending = asyncio.Event()
        self._segment: _Segment | None = None
        self._file_rounds: dict[str, int] = {}

    def load_files(self) -> None:
        """Index the intact records. It blocks. Segments of earlier boots are never appended to."""
        self._disk.sync_files(self._disk.list_files())
        for name, size in self._disk.list_files().items():
            if match := _FENCE_PATTERN.fullmatch(name):
                self.fenced_round = max(self.fenced_round, int(match[1]))
                self._file_rounds[name] = int(match[1])
            elif match := _SEGMENT_PATTERN.fullmatch(name):
                self._file_rounds[name] = int(match[1])
                uploads = list(scan_segment(self._disk, name, size))
                for upload in filter(None, uploads):
                    self._index_upload(upload)
                if None in uploads:
                    logger.warning("segment_damaged", extra={"segment": name})
        self._durable_fenced_round = self.fenced_round

    def list_entries(self, round_number: int | None = None) -> list[UploadEntry]:
        """Return the durable uploads of `round_number`, or of every round."""
        rounds = list(self._uploads) if round_number is None else [round_number]
        return [
            upload.entry
            for number in rounds
            for copies in self._uploads.get(number, {}).values()
            for upload in copies.values()
        ]

    def get_uploads(self, round_number: int, box_id: str) -> dict[str, StoredUpload]:
        """Return the box's durable uploads by digest."""
        return self._uploads.get(round_number, {}).get(box_id, {})

    def read_upload(self, upload: StoredUpload) -> Bytes:
        """Return the verified payload. It blocks, and is safe to call from any thread."""
        try:
            payload = read_payload(self._disk, upload)
        except OSError as error:
            if not is_data_loss(error):
                raise
            raise CorruptDataError(f"cannot read {upload.segment_name}: {error}") from None
        if payload is None:
            raise CorruptDataError(f"{upload.segment_name}: wrong digest at byte {upload.offset}")
        return payload

    async def append_upload(
        self, entry: UploadEntry, payload: Bytes, *, recovered: bool = False
    ) -> None:
        """Return once the upload is durable. A `recovered` one is never refused."""
        key = (entry.round, entry.box_id)
        while True:
            # A duplicate is refused too: recovery may have added it after the inventory was taken.
            if entry.round <= self.fenced_round and not recovered:
                raise RoundFencedError(f"round {entry.round} is fenced")
            stored = self.get_uploads(*key)
            if entry.digest in stored:
                return
            if stored and not recovered:
                raise ConflictingUploadError(
                    f"{entry.box_id} already has update {min(stored)} in round {entry.round}"
                )
            if key not in self._pending:
                break
            await asyncio.shield(self._pending[key].result)
        append = _Append(entry, payload, asyncio.get_running_loop().create_future())
        self._pending[key] = append
        self._has_pending.set()
        try:
            if error := await asyncio.shield(append.result):
                raise error
        except asyncio.CancelledError:
            # Other replicas have stored it. On a slow disk, such payloads would keep accumulating.
            if not append.result.done() and all(item is not append for item in self._group):
                del self._pending[key]
                append.result.set_result(None)
            raise

    async def fence_round(self, round_number: int) -> None:
        """Return once the fence is durable and no append up to `round_number` is in progress."""
        self.fenced_round = max(self.fenced_round, round_number)
        if self._durable_fenced_round < round_number:
            name = f"{round_number}.fence"
            await asyncio.to_thread(self._disk.replace_file, name, b"")
            self._file_rounds[name] = round_number
            self._durable_fenced_round = max(self._durable_fenced_round, round_number)
        for append in list(self._pending.values()):
            if append.entry.round <= round_number:
                await asyncio.shield(append.result)

    async def prune_rounds(self, decided_round: int) -> None:
        """Remove the uploads of every round up to `decided_round`."""
        self.fenced_round = max(self.fenced_round, decided_round)
        for round_number in [number for number in self._uploads if number <= decided_round]:
            del self._uploads[round_number]
        if self._segment is not None and self._segment.round <= decided_round:
            self._segment = None
        current_fence = f"{self._durable_fenced_round}.fence"
        for name, round_number in list(self._file_rounds.items()):
            if round_number <= decided_round and name != current_fence:
                await asyncio.to_thread(self._disk.remove_file, name)
                self._file_rounds.pop(name, None)

    async def write_groups(self) -> None:
        """Write the queued appends forever, with one fsync for each group."""
        while True:
            await self._has_pending.wait()
            self._group = self._select_group()
            if self._group:
                await self._commit_group(self._group)
                self._group = []
            if not self._pending:
                self._has_pending.clear()

    def _select_group(self) -> list[_Append]:
        group: list[_Append] = []
        size = 0
        for append in self._pending.values():
            if group and append.entry.round != group[0].entry.round:
                continue
            group.append(append)
            size += append.entry.size
            if size >= GROUP_BYTES_MAX or len(group) == GROUP_RECORDS_MAX:
                break
        return group

    async def _commit_group(self, group: list[_Append]) -> None:
        segment = self._select_segment(group[0].entry.round)
        chunks: list[Bytes] = []
        uploads = []
        start = segment.size
        for entry, payload, _ in group:
            header = encode_header(segment.name, entry)
            chunks += (header, payload)
            uploads.append(StoredUpload(entry, segment.name, segment.size + pad_size(len(header))))
            segment.size = uploads[-1].offset + pad_size(entry.size)
        failure = None
        try:
            await asyncio.to_thread(self._disk.write_blocks, segment.name, start, chunks)
        except OSError as error:
            # The state of a file after a failed fsync is unknown, so it is never written again.
            self._segment = None
            failure = error
            logger.error("upload_write_failed", extra={"error": str(error)})
        self._file_rounds[segment.name] = segment.round
        for append, upload in zip(group, uploads, strict=True):
            if failure is None:
                self._index_upload(upload)
            del self._pending[append.entry.round, append.entry.box_id]
            append.result.set_result(failure)

    def _select_segment(self, round_number: int) -> _Segment:
        segment = self._segment
        if segment is None or segment.round != round_number or segment.size >= SEGMENT_BYTES_MAX:
            segment = _Segment(round_number, f"{round_number}-{secrets.token_hex(12)}.segment")
            self._segment = segment
        return segment

    def _index_upload(self, upload: StoredUpload) -> None:
        entry = upload.entry
        self._uploads[entry.round].setdefault(entry.box_id, {})[entry.digest] = upload
