"""The files of one segment of the stored frames: an index of fixed-size records, and the data.

Both are appended to, so no frame is written twice. A checksum binds each record to its token, its
frame and its answers, so a torn write, damage or an old file can only lose that frame.
"""

import contextlib
import logging
import math
import os
import struct
import zlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np

from mirabel.box.storage.hash_index import HashIndex
from mirabel.learning.model.detections import join_wide_labels

logger = logging.getLogger(__name__)

INDEX_SUFFIX, DATA_SUFFIX = ".records", ".data"
# Format 1 has no `token_hash`. It also has records without frames, of ids that may have repeated.
FORMAT_1_INDEX_SUFFIX = ".index"
# Against `bytes_max` a record counts as this much, which bounds the memory of `Segment.hashes`.
RECORD_CHARGE_BYTES = 256
SET_CLOCK_MIN_S = 978_307_200.0  # the year 2001; a clock that was never set starts in 1970 or 2000

_WIDE_ANSWER_BYTES_MAX = 16 << 20  # bounds the read of a damaged record
_HEADER = struct.Struct("<Qd")  # the format's version, and the wall time of the first record
_RECORD, _FORMAT_1_RECORD = struct.Struct("<QBbHqqqIQ"), struct.Struct("<QBbHqqqI")
RECORD_BYTES = _RECORD.size
_FORMATS = {INDEX_SUFFIX: (4, _RECORD), FORMAT_1_INDEX_SUFFIX: (1, _FORMAT_1_RECORD)}


class Record(NamedTuple):
    id_hash: int
    task_index: int
    variant: int = 0
    row_count: int = 0  # 0 marks the answer with this `token_hash` and `task_index` as labelled
    version: int = 0
    inputs_offset: int = -1  # negative without a frame
    answers_offset: int = -1
    checksum: int = 0  # of the other fields, the inputs and the answers
    token_hash: int = 0  # equal to `id_hash` in format 1

    def compute_checksum(self, inputs_checksum: int, answers: bytes) -> int:
        token = b"" if self.token_hash == self.id_hash else self.token_hash.to_bytes(8)
        return zlib.crc32(_FORMAT_1_RECORD.pack(*self[:-2], 0) + answers + token, inputs_checksum)


@dataclass(slots=True, eq=False)
class Segment:
    """Any method may raise `OSError`."""

    index_path: Path  # its name is the store's uptime at the first record, in milliseconds
    started_at_s: float  # wall time
    hashes: HashIndex = field(default_factory=HashIndex)  # each record's of the id and the token
    data_bytes: int = 0
    is_loaded: bool = True  # if False, the index was unreadable and `hashes` has only zeros
    is_from_earlier_boot: bool = False
    deletion_retry_at_s: float = -math.inf  # uptime
    needs_sync: bool = False
    has_failed_sync: bool = False
    unsynced_records: bytearray = field(default_factory=bytearray)  # a copy of the index's end
    data_path: Path = field(init=False)
    started_at_uptime_s: float = field(init=False)
    _version: int = field(init=False)  # of the format
    _layout: struct.Struct = field(init=False)  # of a record

    def __post_init__(self) -> None:
        self.data_path = self.index_path.with_suffix(DATA_SUFFIX)
        self.started_at_uptime_s = int(self.index_path.stem) / 1000
        self._version, self._layout = _FORMATS[self.index_path.suffix]

    @property
    def record_count(self) -> int:
        return len(self.hashes) // 2

    @property
    def uses_wall_clock(self) -> bool:
        """Return False if the segment's age is known only from the uptime."""
        return self.is_from_earlier_boot and self.started_at_s >= SET_CLOCK_MIN_S

    def count_bytes(self) -> int:
        return self.data_bytes + RECORD_CHARGE_BYTES * self.record_count

    def is_appendable(self) -> bool:
        """Return False for format 1, and if a file was deleted or truncated."""
        if not self.is_loaded or self._layout is not _RECORD:
            return False
        try:
            return not self.record_count or (
                self.index_path.stat().st_size >= self._get_record_offset(self.record_count)
                and self.data_path.stat().st_size >= self.data_bytes
            )
        except FileNotFoundError:
            return False

    def append_records(self, records: list[Record], data: bytes | bytearray) -> int:
        """Return the number of bytes written. The next call overwrites those of a failed one."""
        index = b"".join([_RECORD.pack(*record) for record in records])
        _write_at(self.data_path, self.data_bytes, data)
        if not self.record_count:
            self.write_header()
        _write_at(self.index_path, self._get_record_offset(self.record_count), index)
        self.data_bytes += len(data)
        self.unsynced_records += index
        self.needs_sync = True
        for record in records:
            self.hashes.append_hash(record.id_hash)
            self.hashes.append_hash(record.token_hash)
        return len(data) + len(index)

    def write_header(self) -> None:
        self.needs_sync = True
        _write_at(self.index_path, 0, _HEADER.pack(self._version, self.started_at_s))

    def sync_files(self) -> None:
        """After a failure this writes the records again, since Linux has dropped them."""
        if self.has_failed_sync and self.unsynced_records and self.is_appendable():
            self.write_header()
            offset = self._get_record_offset(self.record_count) - len(self.unsynced_records)
            _write_at(self.index_path, offset, self.unsynced_records)
        self.has_failed_sync = True
        for path in (self.data_path, self.index_path):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.fsync(file.fileno())
        self.needs_sync = self.has_failed_sync = False
        self.unsynced_records.clear()

    def read_records(self, hash_positions: Iterable[int]) -> Iterable[Record]:
        """Yield, newest first, the records at `hash_positions` of `hashes` that the file has."""
        layout = self._layout
        with contextlib.suppress(FileNotFoundError), self.index_path.open("rb", 0) as file:
            for index in sorted({position // 2 for position in hash_positions}, reverse=True):
                content = os.pread(file.fileno(), layout.size, self._get_record_offset(index))
                if len(content) == layout.size:
                    record = Record(*layout.unpack(content))
                    is_format_1 = layout is _FORMAT_1_RECORD
                    yield record._replace(token_hash=record.id_hash) if is_format_1 else record

    def read_rows(self, record: Record, row_bytes: int) -> tuple[bytes, list[int]] | None:
        """Return the inputs and the box's answers, or None if they are gone or damaged."""
        with contextlib.suppress(FileNotFoundError), self.data_path.open("rb", 0) as file:
            input_bytes, file_bytes = record.row_count * row_bytes, os.fstat(file.fileno()).st_size
            if 0 <= record.inputs_offset <= record.answers_offset - input_bytes <= file_bytes:
                inputs = os.pread(file.fileno(), input_bytes, record.inputs_offset)
                answers = os.pread(file.fileno(), 8 * record.row_count, record.answers_offset)
                values = np.frombuffer(answers, "<i8", len(answers) // 8).tolist()
                wide_bytes = min(-sum(min(value, 0) for value in values), _WIDE_ANSWER_BYTES_MAX)
                wide = os.pread(file.fileno(), wide_bytes, record.answers_offset + len(answers))
                if record.compute_checksum(zlib.crc32(inputs), answers + wide) == record.checksum:
                    return inputs, join_wide_labels(values, wide)
        return None

    def load_index(self, duration_max_s: float) -> None:
        """If the index is unreadable, the files' metadata still gives the size and the age.

        `duration_max_s` is the longest time between a segment's first and last records.
        """
        expected_version, layout = self._version, self._layout
        self.is_loaded, status = False, self.index_path.stat()
        self.started_at_s = status.st_mtime - duration_max_s
        record_count = max(status.st_size - _HEADER.size, 0) // layout.size
        self.hashes = HashIndex(np.zeros(2 * record_count))
        with contextlib.suppress(FileNotFoundError):
            self.data_bytes = self.data_path.stat().st_size
        content = self.index_path.read_bytes().ljust(self._get_record_offset(record_count), b"\0")
        version, started_at_s = _HEADER.unpack_from(content)
        if version == expected_version:
            self.started_at_s = started_at_s
        else:  # the records' checksums decide whether the frames can be read
            details = {"path": str(self.index_path), "format": version}
            logger.warning("stored_frames_damaged", extra=details)
        word_count = layout.size // 8
        words = np.frombuffer(content, "<u8", record_count * word_count, _HEADER.size)
        columns = [0, 0 if layout is _FORMAT_1_RECORD else -1]
        self.hashes = HashIndex(words.reshape(-1, word_count)[:, columns].ravel())
        self.is_loaded = True

    def delete_files(self) -> None:
        self.data_path.unlink(missing_ok=True)
        self.data_bytes = 0
        self.index_path.unlink(missing_ok=True)

    def _get_record_offset(self, record_index: int) -> int:
        return _HEADER.size + record_index * self._layout.size


def _write_at(path: Path, offset: int, content: bytes | bytearray) -> None:
    descriptor, byte_count = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), 0
    view = memoryview(content)
    try:  # a file object would make three more system calls
        while byte_count < len(content):
            byte_count += os.pwrite(descriptor, view[byte_count:], offset + byte_count)
    finally:
        os.close(descriptor)
