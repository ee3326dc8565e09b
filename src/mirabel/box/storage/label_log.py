"""A bounded log of labelled examples. The agent appends to it and the trainer follows it.

The log is a directory of numbered segments. A writer never reopens a segment, so a torn record can
only be a segment's last. Appends are not fsynced: they survive any process's death, and reach the
disk within the kernel's writeback interval.
"""

import contextlib
import dataclasses
import re
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
import safetensors.numpy

from mirabel.learning.model.examples import Examples

FORMAT_VERSION = 2
SEGMENT_COUNT = 8
# Every restart opens a segment. This bounds the files without a few restarts evicting the log.
SEGMENT_COUNT_MAX = 256

_HEADER = struct.Struct("<II")  # the record's length and CRC-32
_SEGMENT_PATTERN = re.compile("[0-9]{12}")


class LabelRecord(NamedTuple):
    wall_time_s: float
    examples: Examples
    round: int = 0  # the round whose update counts these labels, or 0 for none


def _get_directory(data_dir: Path) -> Path:
    return data_dir / "labels"


def _list_segments(directory: Path) -> list[Path]:
    # `glob` would compile its pattern in every forked process: journal/box-memory.md.
    try:
        paths = list(directory.iterdir())
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return []
    return sorted(path for path in paths if _SEGMENT_PATTERN.fullmatch(path.name))


class LabelLogWriter:
    def __init__(self, data_dir: Path, bytes_max: int) -> None:
        self._directory = _get_directory(data_dir)
        self._bytes_max = bytes_max
        self._segment: BinaryIO | None = None
        self._segment_bytes = self._free_bytes = 0

    def append_record(self, record: LabelRecord) -> None:
        """Append `record`, or raise `OSError`, after which the same record may be retried."""
        body = _encode_record(record)
        content = _HEADER.pack(len(body), zlib.crc32(body)) + body
        try:
            if self._segment is None or len(content) > self._free_bytes:
                self._segment = self._open_segment(len(content))
            self._segment.write(content)
            self._segment.flush()
        except OSError:
            self._discard_torn_record()
            raise
        self._free_bytes -= len(content)

    def close(self) -> None:
        segment, self._segment = self._segment, None
        if segment is not None:
            segment.close()

    def _discard_torn_record(self) -> None:
        """Leave the segment. If it has no record, delete it, so that retries evict nothing."""
        segment = self._segment
        with contextlib.suppress(OSError):
            self.close()
        if segment is not None and self._free_bytes == self._segment_bytes:
            Path(segment.name).unlink(missing_ok=True)

    def _open_segment(self, record_bytes: int) -> BinaryIO:
        self.close()
        self._directory.mkdir(mode=0o700, exist_ok=True)
        segments = _list_segments(self._directory)
        number = int(segments[-1].name) + 1 if segments else 1
        self._segment_bytes = max(self._bytes_max // SEGMENT_COUNT, record_bytes)
        self._free_bytes = total_bytes = self._segment_bytes
        # The newest segment always stays, so that numbers are never reused.
        for count, path in enumerate(reversed(segments), start=1):
            total_bytes += path.stat().st_size
            if count > 1 and (total_bytes > self._bytes_max or count >= SEGMENT_COUNT_MAX):
                path.unlink()
        return (self._directory / f"{number:012d}").open("xb")


class LabelLogReader:
    """Yields each record once, starting with the oldest. It skips what was evicted or corrupted."""

    def __init__(self, data_dir: Path) -> None:
        self._directory = _get_directory(data_dir)
        self._segment_name = ""
        self._offset = 0

    def read_records(self) -> Iterator[LabelRecord]:
        # The listing precedes the reads, so a segment that has a successor is read to its end.
        for path in _list_segments(self._directory):
            if path.name > self._segment_name:
                self._segment_name, self._offset = path.name, 0
            if path.name == self._segment_name:
                with contextlib.suppress(OSError):
                    yield from self._read_segment(path)

    def _read_segment(self, path: Path) -> Iterator[LabelRecord]:
        with path.open("rb") as file:
            file.seek(self._offset)
            content = memoryview(file.read())
        while len(content) > _HEADER.size:
            length, checksum = _HEADER.unpack_from(content)
            body = content[_HEADER.size : _HEADER.size + length]
            # A power loss can leave zeros, which are an empty body with a valid checksum.
            if length == 0 or len(body) < length or zlib.crc32(body) != checksum:
                return
            content = content[_HEADER.size + length :]
            self._offset += _HEADER.size + length
            if record := _decode_record(bytes(body)):
                yield record


def _encode_record(record: LabelRecord) -> bytes:
    arrays = {
        field.name: np.ascontiguousarray(getattr(record.examples, field.name))
        for field in dataclasses.fields(Examples)
    }
    scalars = {"format": FORMAT_VERSION, "wall_time_s": record.wall_time_s, "round": record.round}
    return safetensors.numpy.save(arrays | {key: np.array([scalars[key]]) for key in scalars})


def _decode_record(body: bytes) -> LabelRecord | None:
    """Return `None` for a format that is newer than this program."""
    arrays = safetensors.numpy.load(body)
    format_version = arrays.pop("format", [1])[0]
    if format_version > FORMAT_VERSION:
        return None
    if format_version == 1:
        arrays["is_wrong"] = arrays.pop("probabilities").argmax(axis=1) != arrays["labels"]
        arrays["variants"] = np.zeros(len(arrays["labels"]), np.int8)
    wall_time_s, round_number = arrays.pop("wall_time_s")[0], arrays.pop("round", [0])[0]
    return LabelRecord(float(wall_time_s), Examples(**arrays), int(round_number))
