"""Reads each box's label log and stored update as they are written, without the product's code."""

import asyncio
import contextlib
import json
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy
import zstandard

from tools.promise_check import model
from tools.promise_check.history import BoxDisk, History, StoredLabel, StoredUpdate, UsedLabels

_POLL_INTERVAL_S = 0.15
_RECORD_HEADER = struct.Struct("<II")  # the length and the CRC-32
_TEXT_OFFSET = _RECORD_HEADER.size + 8  # of the JSON header of safetensors, in a record
_DECODING_ERRORS = (ValueError, LookupError, TypeError, zlib.error, zstandard.ZstdError)
_SEGMENT_BYTES_MAX = 1 << 36
_ROWS = {
    image.tobytes(): row for row, image in enumerate(model.generate_traffic_dataset()["images"])
}


def decode_used_labels(position: list[int], exceptions: bytes, gaps: list[list[int]]) -> UsedLabels:
    differences = np.frombuffer(exceptions and zlib.decompress(exceptions), "<i8")
    segment_number, offset = position
    return UsedLabels(
        segment_number * _SEGMENT_BYTES_MAX + offset, differences.cumsum().tolist(), gaps
    )


def decode_update(content: bytes) -> StoredUpdate:
    record = msgspec.msgpack.decode(content)
    (header_bytes,) = struct.unpack_from("<I", record["payload"], 4)
    (example_counts, *_), is_quantized = msgspec.msgpack.decode(
        record["payload"][8:][:header_bytes]
    )
    values = record["payload"][-(-(8 + header_bytes) // 64) * 64 :]
    if is_quantized:
        values = zstandard.decompress(msgspec.msgpack.decode(values)[1])
    is_zero = not np.frombuffer(values, np.uint8).any()
    update = StoredUpdate(record["round"], record["digest"], sum(example_counts), is_zero)
    if record.get("label_log_start"):  # 0.4.0 has none
        positions = record["label_log_start"], record["label_log_end"]
        exceptions, gaps = record["label_exceptions"], record.get("label_gaps", [[], []])
        update.before, update.after = map(decode_used_labels, positions, exceptions, gaps)
    return update


def decode_labels(body: bytes, end_position: int) -> list[StoredLabel]:
    """A record's last label has the position of its end, and each earlier one has one less."""
    arrays = safetensors.numpy.load(body)
    columns = [arrays[name].tolist() for name in ("task_indices", "labels", "versions", "variants")]
    rows = [_ROWS.get(image.tobytes(), -1) for image in arrays["inputs"]]
    positions = range(end_position + 1 - len(rows), end_position + 1)
    return list(map(StoredLabel, positions, rows, *columns))


def read_compacted_positions(path: Path) -> set[int]:
    """Its one record lists the offset of each kept record's end, and its body."""
    content, start = path.read_bytes(), int(path.stem) * _SEGMENT_BYTES_MAX
    body = content[_RECORD_HEADER.size :]
    if not body or _RECORD_HEADER.unpack_from(content) != (len(body), zlib.crc32(body)):
        return set()
    return {
        start + offset - index
        for offset, record in msgspec.msgpack.decode(body)
        for index in range(len(safetensors.numpy.load(record)["labels"]))
    }


def iterate_records(content: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the end and the body of each intact record. A box also reads past a damaged one."""
    index = _TEXT_OFFSET
    while (index := content.find(b'{"', index)) >= 0:
        length, checksum = _RECORD_HEADER.unpack_from(content, index - _TEXT_OFFSET)
        start = index - _TEXT_OFFSET + _RECORD_HEADER.size
        body = content[start : start + length]
        if 0 < length == len(body) and zlib.crc32(body) == checksum:
            yield start + length, body
            index += _RECORD_HEADER.size + length
        else:
            index += 1


class LabelObserver:
    def __init__(self, history: History, box_id: str, data_directory: Path, log_file: Path) -> None:
        self._history, self._box_id = history, box_id
        self._directory, self._log_file = data_directory, log_file
        self._log_offset = 0
        self.begin_disk()

    def begin_disk(self) -> None:
        """Call this after the box's files were replaced or damaged, and before it starts."""
        self._offsets: dict[str, int] = {}
        self._update_identity = None
        self._reports: set[tuple[str, str | bytes]] = set()
        self.disk = BoxDisk(self._box_id)
        self._history.box_disks.append(self.disk)
        self.read_files()
        self.disk.inherited_count = len(self.disk.labels)
        self.disk.inherited_digest = next((item.digest for item in self.disk.updates), None)

    async def watch_files(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if self.disk.is_current:
                self.read_files()

    def end_disk(self) -> None:
        """Call this while the box is dead, before its files are replaced or damaged."""
        self.read_files()
        self.disk.is_current = False

    def record_upgrade(self) -> None:
        """Call this after the box of 0.4.0 has stopped, and before this release starts."""
        self.read_files()
        self.disk.upgrade_position = min(self.disk.segment_numbers, default=0) * _SEGMENT_BYTES_MAX

    def read_files(self) -> None:
        self._read_log()
        path = self._directory / "update"
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            if (identity := (status.st_ino, status.st_mtime_ns)) != self._update_identity:
                self._update_identity = identity
                # A damaged file is not an update that the box can send.
                with contextlib.suppress(*_DECODING_ERRORS):
                    self.disk.updates.append(decode_update(path.read_bytes()))
        segments = sorted(self._directory.glob("labels/" + 12 * "[0-9]"))
        self.disk.segment_numbers = [int(path.name) for path in segments]
        for path in segments:
            with contextlib.suppress(FileNotFoundError):
                self._read_segment(path)
        self.disk.compacted_positions = set()
        for path in self._directory.glob("labels/" + 12 * "[0-9]" + ".compacted"):
            with contextlib.suppress(FileNotFoundError):
                self.disk.compacted_positions |= read_compacted_positions(path)

    def _read_segment(self, path: Path) -> None:
        offset = self._offsets.get(path.name, 0)
        if path.stat().st_size <= offset:
            return
        with path.open("rb") as file:
            file.seek(offset)
            content = file.read()
        for end, body in iterate_records(content):
            self._offsets[path.name] = offset + end
            position = int(path.name) * _SEGMENT_BYTES_MAX + offset + end
            self.disk.labels += decode_labels(body, position)

    def _read_log(self) -> None:
        with self._log_file.open("rb") as file:
            file.seek(self._log_offset)
            content = file.read().rpartition(b"\n")[0]
        self._log_offset += len(content)
        for line in content.splitlines():
            if b'"labels_dropped"' in line:
                event = json.loads(line)
                # A box that is killed during a report can repeat it. 0.5.0 logs no position.
                key = (event.get("limit"), event.get("position", line))
                self.disk.dropped_count += event["label_count"] * (key not in self._reports)
                self._reports.add(key)


def is_in_log(disk: BoxDisk, label: StoredLabel) -> bool:
    is_in_segment = label.position // _SEGMENT_BYTES_MAX in disk.segment_numbers
    return is_in_segment or label.position in disk.compacted_positions
