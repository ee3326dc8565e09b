"""Raises the commit index in a copy of an earlier release's etcd log. Only the import uses it.

etcd syncs an entry before it commits it, but not the commit index. A member that is forced to run
alone discards the entries above that index, which after a crash include confirmed writes.

The format is in etcd's `wal/encoder.go` and `walpb/record.proto`. A segment is a sequence of
frames: a 64-bit length, a protobuf `Record`, and padding to 8 bytes. Each record holds the running
CRC-32C of the data of all records so far.
"""

import re
from pathlib import Path

import google_crc32c

from mirabel.coordinator.consensus.state import DamagedLogError

_RECORD_BYTES_MAX = 16 << 20
_ENTRY, _STATE, _CRC = 2, 3, 4  # record types
_VARINT = rb"([\x80-\xff]{0,9}[\x00-\x7f])"
_RECORD_PATTERN = re.compile(rb"\x08([\x01-\x05])\x10%b(?:\x1a%b)?" % (_VARINT, _VARINT))
# The leading integers of an entry (type, term, index) or a state (term, vote, commit index).
_NUMBERS_PATTERN = re.compile(rb"\x08%b\x10%b\x18%b" % (_VARINT, _VARINT, _VARINT))


def raise_commit_index(wal_directory: Path, commit_index: int) -> None:
    """Raise `DamagedLogError` if the log does not reach `commit_index`."""
    crc, last_index, state, end = 0, 0, [0, 0, 0], None
    for path in sorted(wal_directory.glob("*.wal")):
        with path.open("rb") as segment:
            while header := int.from_bytes(segment.read(8), "little"):
                record_bytes = min(header & (1 << 56) - 1, _RECORD_BYTES_MAX)
                frame = segment.read(record_bytes + (header >> 56 & 7))
                if (match := _RECORD_PATTERN.match(frame)) is None:
                    break
                record_type, data = match[1][0], frame[match.end() : record_bytes]
                stored_crc = _decode_varint(match[2])
                if record_type != _CRC and stored_crc != google_crc32c.extend(crc, data):
                    break
                crc, end = stored_crc, (path, segment.tell())
                if record_type in (_ENTRY, _STATE) and (match := _NUMBERS_PATTERN.match(data)):
                    numbers = list(map(_decode_varint, match.groups()))
                    last_index = numbers[2] if record_type == _ENTRY else last_index
                    state = numbers if record_type == _STATE else state
    if commit_index <= state[2]:
        return
    if end is None or last_index < commit_index:
        raise DamagedLogError(f"the log ends at {last_index}, expected at least {commit_index}")
    data = b"\x08%b\x10%b\x18%b" % tuple(map(_encode_varint, (*state[:2], commit_index)))
    checksum = _encode_varint(google_crc32c.extend(crc, data))
    record = b"\x08%c\x10%b\x1a%c%b" % (_STATE, checksum, len(data), data)
    padding = -len(record) % 8
    header = len(record) | ((0x80 | padding) << 56 if padding else 0)
    with end[0].open("r+b") as segment:
        segment.truncate(segment.seek(end[1]))
        segment.write(header.to_bytes(8, "little") + record + bytes(padding))


def _decode_varint(encoded: bytes) -> int:
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(encoded))


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
