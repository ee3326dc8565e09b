"""Read etcd's write-ahead log, and rewrite a copy of it for another member.

etcd reports the end of its Raft log through no API, and a member cannot be asked without letting
it vote. The format (etcd's `wal/encoder.go` and `walpb/record.proto`) is the same in 3.4 to 3.6. A
segment is a sequence of frames: a 64-bit length, a protobuf `Record`, and padding to 8 bytes. Each
record holds the running CRC-32C of the data of all records so far.
"""

import io
from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import BinaryIO, NamedTuple

import google_crc32c
import msgspec

_RECORD_BYTES_MAX = 16 << 20
_ENTRY_TYPE_CONF_CHANGE = 1
_CONF_CHANGE_TYPE_ADD_VOTER = 0


class RecordType(IntEnum):
    METADATA = 1  # fields: 1 member id, 2 cluster id
    ENTRY = 2  # fields: 1 type, 2 term, 3 index, 4 data
    STATE = 3  # fields: 1 term, 2 vote, 3 commit index
    CRC = 4  # starts a segment with the previous segment's CRC
    SNAPSHOT = 5  # fields: 1 index, 2 term


class Record(NamedTuple):
    type: int
    crc: int
    data: bytes


class LogPosition(NamedTuple):
    """The last entry of a log. Tuple order is Raft's "more up to date"."""

    last_term: int
    last_index: int


EMPTY_LOG = LogPosition(0, 0)


def read_records(segment: BinaryIO) -> Iterator[Record]:
    """Yield the records before the first unwritten, torn or corrupt one."""
    crc = 0
    while header := int.from_bytes(segment.read(8), "little"):
        record_bytes, padding_bytes = header & (1 << 56) - 1, header >> 56 & 7
        if record_bytes > _RECORD_BYTES_MAX:
            return
        try:
            numbers, strings = _decode_fields(segment.read(record_bytes))
        except ValueError:
            return
        segment.read(padding_bytes)
        record = Record(numbers[1], numbers[2], strings.get(3, b""))
        crc = record.crc if record.type == RecordType.CRC else _extend_crc(crc, record.data)
        if crc != record.crc:
            return
        yield record


def find_log_position(records: Iterable[Record]) -> LogPosition:
    position = snapshot = EMPTY_LOG
    for record in records:
        numbers, _ = _decode_fields(record.data)
        if record.type == RecordType.ENTRY:
            # An entry replaces those at and after its index, so the last one written ends the log.
            position = LogPosition(numbers[2], numbers[3])
        elif record.type == RecordType.SNAPSHOT:
            snapshot = LogPosition(numbers[2], numbers[1])
        elif record.type == RecordType.STATE and numbers[3] >= snapshot.last_index:
            # etcd ignores a snapshot until the commit index covers it.
            position = max(position, snapshot)
    return position


def find_member_id(records: Iterable[Record]) -> int | None:
    """Return the id of the member that wrote the log."""
    for record in records:
        if record.type == RecordType.METADATA:
            return _decode_fields(record.data)[0][1]
    return None


def find_added_voters(records: Iterable[Record]) -> Iterator[tuple[int, str]]:
    """Yield the id and peer URL of each voter that the log adds or promotes, in order."""
    peer_urls: dict[int, str] = {}
    for record in records:
        if record.type != RecordType.ENTRY:
            continue
        entry_numbers, entry_strings = _decode_fields(record.data)
        if entry_numbers[1] != _ENTRY_TYPE_CONF_CHANGE:
            continue
        # ConfChange fields: 2 type, 3 member id, 4 the member as JSON. A promotion has no URL.
        numbers, strings = _decode_fields(entry_strings[4])
        member_id, member = numbers[3], msgspec.json.decode(strings.get(4) or b"{}")
        if member.get("peerURLs"):
            peer_urls[member_id] = member["peerURLs"][0]
        if numbers[2] == _CONF_CHANGE_TYPE_ADD_VOTER and member_id in peer_urls:
            yield member_id, peer_urls[member_id]


def encode_segment(records: Iterable[Record]) -> bytes:
    frames = []
    for record in records:
        body = _encode_numbers({1: record.type, 2: record.crc})
        if record.data:
            body += b"\x1a" + _encode_varint(len(record.data)) + record.data
        padding_bytes = -len(body) % 8
        header = len(body) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
        frames.append(header.to_bytes(8, "little") + body + bytes(padding_bytes))
    return b"".join(frames)


def replace_member_id(segments: Iterable[bytes], member_id: int) -> Iterator[bytes]:
    """Yield the consecutive `segments` as if `member_id` had written them."""
    crc = 0
    for segment in segments:
        records = []
        for record_type, _, data in read_records(io.BytesIO(segment)):
            if record_type == RecordType.METADATA:
                data = _encode_numbers(_decode_fields(data)[0] | {1: member_id})
            crc = _extend_crc(crc, data)
            records.append(Record(record_type, crc, data))
        yield encode_segment(records)


def _extend_crc(crc: int, data: bytes) -> int:
    return int(google_crc32c.extend(crc, data))


def _decode_fields(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    """Return the varint fields and the length-delimited fields of a protobuf message."""
    numbers: dict[int, int] = defaultdict(int)  # an absent field is 0
    strings: dict[int, bytes] = {}
    stream = io.BytesIO(message)
    while stream.tell() < len(message):
        field_number, wire_type = divmod(_decode_varint(stream), 8)
        value = _decode_varint(stream)
        if wire_type == 0:
            numbers[field_number] = value
        elif wire_type == 2 and value <= len(message) - stream.tell():
            strings[field_number] = stream.read(value)
        else:
            raise ValueError(f"invalid protobuf field {field_number}")
    return numbers, strings


def _decode_varint(stream: BinaryIO) -> int:
    value = 0
    for shift in range(0, 70, 7):
        if not (byte := stream.read(1)):
            break
        value |= (byte[0] & 0x7F) << shift
        if byte[0] < 0x80:
            return value
    raise ValueError("invalid protobuf varint")


def _encode_numbers(numbers: dict[int, int]) -> bytes:
    return b"".join(_encode_varint(key << 3) + _encode_varint(n) for key, n in numbers.items())


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])
