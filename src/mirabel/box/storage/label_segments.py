"""The files of the label log, their framing, and the positions of their labels.

A label's position is an integer that orders the labels of the log, across restarts. A record's last
label has the position of the record's end, and each label before it one less. A compacted segment
has only the labels that were waiting, with the offsets that their records had.
"""

import itertools
import os
import re
import statistics
import struct
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

HEADER = struct.Struct("<II")  # the record's length and CRC-32
_RECORD_PREFIX = struct.Struct("<IIQ")  # and the length of its safetensors header
_ARRAY_32, _ARRAY_HEADER = 0xDD, struct.Struct(">BI")  # of MessagePack
_SEGMENT_PATTERN = re.compile("[0-9]{12}")
COMPACTED_SUFFIX = ".compacted"
_SEGMENT_BYTES_MAX = 1 << 36
# Past this many damaged ranges the rest of a segment is one, which bounds `UsedLabels.gaps`.
_DAMAGED_RANGE_COUNT_MAX = 8
_TEXT_BYTES_MAX = 1024  # of a record's safetensors header
_SHAPE_PATTERNS = [
    re.compile(rb'"%s":\{"dtype":"I64","shape":\[([0-9]{1,4})\]' % name)
    for name in (b"task_indices", b"labels", b"versions")
]


class LogPosition(NamedTuple):
    segment_number: int
    offset: int


def pack_position(position: LogPosition) -> int:
    return position.segment_number * _SEGMENT_BYTES_MAX + position.offset


def unpack_position(position: int) -> LogPosition:
    return LogPosition(*divmod(position, _SEGMENT_BYTES_MAX))


def get_segment_range(path: Path) -> tuple[int, int]:
    """Return the range of the positions that a segment, or its tombstone, can have."""
    start = get_segment_number(path) * _SEGMENT_BYTES_MAX
    return start, start + _SEGMENT_BYTES_MAX


def get_log_directory(data_dir: Path) -> Path:
    return data_dir / "labels"


def list_log_files(directory: Path) -> list[Path]:
    """Return the segments and the tombstones, oldest first. Raise `OSError`."""
    # `glob` would compile its pattern in every forked process: journal/box-memory.md.
    try:
        return sorted(path for path in directory.iterdir() if _SEGMENT_PATTERN.match(path.name))
    except (FileNotFoundError, NotADirectoryError):
        return []


def list_segments(directory: Path) -> list[Path]:
    """A compaction that was interrupted leaves two files, of which this returns the whole one."""
    segments: dict[str, Path] = {}
    for path in list_log_files(directory):
        if path.name[12:] in ("", COMPACTED_SUFFIX):
            segments.setdefault(path.name[:12], path)
    return list(segments.values())


def get_segment_number(path: Path) -> int:
    return int(path.name[:12])


def is_compacted(path: Path) -> bool:
    return path.name.endswith(COMPACTED_SUFFIX)


def encode_compacted(records: Iterable[tuple[int, bytes]]) -> list[bytes]:
    """`records` are the offset of each record's end, and its body.

    Return the file in parts, since joining them would hold the GIL while requests wait.
    """
    parts, checksum = list(map(msgspec.msgpack.encode, records)), 0
    parts.insert(0, _ARRAY_HEADER.pack(_ARRAY_32, len(parts)))
    for part in parts:
        checksum = zlib.crc32(part, checksum)
    return [HEADER.pack(sum(map(len, parts)), checksum), *parts]


def read_bodies(path: Path, offset: int, offset_max: int) -> Iterator[tuple[int, int, bytes]]:
    """Yield the start, the end and the body of each intact record between the two offsets."""
    if not is_compacted(path):
        yield from _read_frames(path, offset, offset_max)
        return
    for *_, content in _read_frames(path, 0, _SEGMENT_BYTES_MAX, damaged_count_max=0):
        for stop, body in msgspec.msgpack.decode(content, type=list[tuple[int, memoryview]]):
            if offset < stop <= offset_max:
                yield offset, (offset := stop), bytes(body)


def _read_frames(
    path: Path, offset: int, offset_max: int, damaged_count_max: int = _DAMAGED_RANGE_COUNT_MAX
) -> Iterator[tuple[int, int, bytes]]:
    with path.open("rb") as file:
        offset_max, damaged_count = min(offset_max, os.fstat(file.fileno()).st_size), 0
        file.seek(offset)
        while offset + HEADER.size < offset_max:
            length, checksum = HEADER.unpack(file.read(HEADER.size).ljust(HEADER.size, b"\0"))
            # A power loss can leave zeros, which are an empty body with a valid checksum.
            is_whole = 0 < length <= offset_max - offset - HEADER.size
            if is_whole and zlib.crc32(body := file.read(length)) == checksum:
                yield offset, (offset := offset + HEADER.size + length), body
                continue
            if (damaged_count := damaged_count + 1) > damaged_count_max:
                return
            file.seek(offset + 1)
            file.seek(offset := offset + 1 + _find_record(file.read(offset_max - offset - 1)))


def _find_record(content: bytes) -> int:
    """Return the offset of the first intact record, or the length of `content`."""
    index = _RECORD_PREFIX.size - 1
    while (index := content.find(b'{"', index + 1)) >= 0:
        start = index - _RECORD_PREFIX.size
        length, checksum, text_bytes = _RECORD_PREFIX.unpack_from(content, start)
        body = memoryview(content)[start + HEADER.size :][:length]
        if 0 < text_bytes < min(length, _TEXT_BYTES_MAX) and zlib.crc32(body) == checksum:
            return start
    return len(content)


def read_row_count(body: bytes) -> int:
    """`body` must be that of an intact record."""
    text = body[8 : 8 + int.from_bytes(body[:8], "little")]
    return int(msgspec.json.decode(text)["task_indices"]["shape"][0])


def list_label_positions(path: Path) -> list[int]:
    """Raise `OSError`, or `ValueError` for a damaged segment. It reads no inputs."""
    positions: list[int] = []
    offset, start = 0, get_segment_range(path)[0]
    with path.open("rb") as file:
        size = os.fstat(file.fileno()).st_size
        while offset < size:
            file.seek(offset)
            try:
                length, _, text_bytes = _RECORD_PREFIX.unpack(file.read(_RECORD_PREFIX.size))
                tensors = msgspec.json.decode(file.read(min(text_bytes, _TEXT_BYTES_MAX)))
                row_count, *others = (tensors[x]["shape"][0] for x in ("task_indices", "labels"))
            except (struct.error, LookupError, TypeError) as error:
                raise ValueError(f"{path}: damaged record at offset {offset}") from error
            if (offset := offset + HEADER.size + length) > size or others != [row_count]:
                raise ValueError(f"{path}: damaged record before offset {offset}")
            positions += range(start + offset + 1 - row_count, start + offset + 1)
    return positions


def locate_damaged_labels(content: bytes, start: int, input_bytes: int, is_tail: bool) -> list[int]:
    """Return the positions of the labels in bytes that follow `start`, and have no intact record.

    They are exact, unless whole headers are lost. `is_tail` if `content` ends its segment, where an
    append that was never confirmed can be torn.
    """
    starts = [match.start() - _RECORD_PREFIX.size for match in re.finditer(b'{"format"', content)]
    positions: list[int] = []
    for first, last in itertools.pairwise([0, *(x for x in starts if x > 0), len(content)]):
        record = content[first:last]
        if not (is_tail and last == len(content) and _is_torn(record)):
            counts = [sum(map(int, pattern.findall(record))) for pattern in _SHAPE_PATTERNS]
            count = min(statistics.median_low(counts), len(record))
            estimate = estimate_positions(start + first, start + last, input_bytes)
            exact = range(start + last + 1 - count, start + last + 1)
            positions += exact if count >= len(estimate) else estimate
    return positions


def estimate_positions(start: int, stop: int, input_bytes: int) -> range:
    """Return about the fewest labels that fill the range, which is with one in each record."""
    record_bytes = input_bytes + _TEXT_BYTES_MAX
    return range(start + (stop - start) % record_bytes + record_bytes, stop + 1, record_bytes)


def _is_torn(record: bytes) -> bool:
    if len(record) < HEADER.size or not record.strip(b"\0"):
        return True
    (length, checksum), body = HEADER.unpack_from(record), memoryview(record)[HEADER.size :]
    return bool(length > len(body) and zlib.crc32(body) != checksum)
