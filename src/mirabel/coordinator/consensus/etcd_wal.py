"""Find the end of etcd's write-ahead log.

etcd reports it through no API, and a member cannot be asked without letting it vote. The format is
in etcd's `wal/encoder.go` and `walpb/record.proto`. A segment is a sequence of frames: a 64-bit
length, a protobuf `Record`, and padding to 8 bytes. Each record holds the running CRC-32C of the
data of all records so far.
"""

import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import google_crc32c

_READ_BYTES = 64 << 10
_RECORD_BYTES_MAX = 16 << 20
_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = 1, 2, 3, 4, 5  # record types

_VARINT = rb"([\x80-\xff]{0,9}[\x00-\x7f])"
_RECORD_PATTERN = re.compile(rb"\x08([\x01-\x05])\x10%b(?:\x1a%b)?" % (_VARINT, _VARINT))
# The leading integers of an entry (type, term, index), a state (term, vote, commit index) or a
# snapshot (index, term). etcd writes them even if they are zero.
_NUMBERS_PATTERN = re.compile(rb"\x08%b\x10%b(?:\x18%b)?" % (_VARINT, _VARINT, _VARINT))


class LogPosition(NamedTuple):
    """The last entry of a log. Tuple order is Raft's "more up to date"."""

    last_term: int
    last_index: int

    def is_reached_by(self, other: "LogPosition") -> bool:
        return self.last_term <= other.last_term and self.last_index <= other.last_index


EMPTY_LOG = LogPosition(0, 0)


def read_position(segment_paths: Sequence[Path]) -> LogPosition:
    """Return the last entry before the first unwritten, torn or corrupt record."""
    for first_index in reversed(range(len(segment_paths))):
        last_entry, snapshot, position = b"", EMPTY_LOG, EMPTY_LOG
        for record_type, data in _read_records(segment_paths[first_index:]):
            if record_type == _ENTRY:
                last_entry = data  # an entry replaces those at and after its index
            elif record_type == _SNAPSHOT:
                snapshot = LogPosition(*reversed(_decode_numbers(data)[:2]))
            elif record_type == _STATE and snapshot > position:
                # etcd ignores a snapshot until the commit index covers it.
                position = snapshot if _decode_numbers(data)[2] >= snapshot.last_index else position
        if last_entry:
            position = max(position, LogPosition(*_decode_numbers(last_entry)[1:]))
        if position != EMPTY_LOG:
            return position
    return EMPTY_LOG


def read_first_index(segment_paths: Sequence[Path]) -> int | None:
    """Return the index from which the log has every entry, or `None` if it ends in a gap.

    A snapshot that a leader has sent leaves a gap.
    """
    first_index, last = None, EMPTY_LOG
    terms: dict[int, int] = {}
    for record_type, data in _read_records(segment_paths):
        if record_type == _ENTRY:
            _, term, index = _decode_numbers(data)
            if first_index is None or index > last.last_index + 1:
                first_index = index
            last, terms[index] = LogPosition(term, index), term
        elif record_type == _SNAPSHOT:
            index, term, _ = _decode_numbers(data)
            if index > last.last_index or terms.get(index, term) != term:
                first_index = None
    return first_index


def read_member_id(segment_paths: Sequence[Path]) -> int | None:
    """Return the id of the member that wrote the log. Each segment's metadata begins with it."""
    for record_type, data in _read_records(segment_paths[:1]):
        if record_type == _METADATA:
            return _decode_numbers(data)[0] or None
    return None


def _read_records(segment_paths: Sequence[Path]) -> Iterator[tuple[int, bytes]]:
    crc = 0
    for path in segment_paths:
        with path.open("rb", buffering=_READ_BYTES) as segment:
            # Readahead would zero-fill the preallocated tail, stalling the core for up to 70 ms.
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            while header := int.from_bytes(segment.read(8), "little"):
                record_bytes = min(header & (1 << 56) - 1, _RECORD_BYTES_MAX)
                frame = segment.read(record_bytes + (header >> 56 & 7))
                if (match := _RECORD_PATTERN.match(frame)) is None:
                    return
                record_type, data = match[1][0], frame[match.end() : record_bytes]
                stored_crc = _decode_varint(match[2])
                crc = stored_crc if record_type == _CRC else google_crc32c.extend(crc, data)
                if crc != stored_crc:
                    return
                yield record_type, data


def _decode_numbers(message: bytes) -> list[int]:
    match = _NUMBERS_PATTERN.match(message)
    return [_decode_varint(group) for group in match.groups(b"")] if match else [0, 0, 0]


def _decode_varint(encoded: bytes) -> int:
    value = 0
    for byte in reversed(encoded):
        value = value << 7 | byte & 0x7F
    return value
