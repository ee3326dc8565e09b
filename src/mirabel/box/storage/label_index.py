"""A second record of the label log's positions, so that a lost segment's labels can be counted.

It is outside the log's directory, and has one file for each segment. No append waits for its fsync.

It also gives each segment a random id. Two copies of a disk have the same id only for a segment
that preceded the copy, and then they have the same earlier segments too. So a `LabelMark` means
the same labels on every disk that knows its id.
"""

import contextlib
import os
import struct
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from mirabel.box.storage.label_segments import get_segment_range, list_log_files
from mirabel.common.files import sync_directory
from mirabel.learning.exchange.updates import LABEL_MARK_COUNT_MAX, LabelMark
from mirabel.learning.training.position_ranges import POSITION_MAX
from mirabel.learning.training.unused_labels import UsedLabels

# The offset of a record's end, and its number of labels. The first has a random id, and no label.
_ENTRY = struct.Struct("<QH")
_ID_BYTES = 6


class LabelIndex:
    """Only `remove_segment` raises `OSError`: the log must work without its index."""

    def __init__(self, data_dir: Path) -> None:
        self._directory = data_dir / "label_index"
        self._descriptor: int | None = None

    def open_segment(self, segment_name: str) -> None:
        self.close()
        with contextlib.suppress(OSError):
            self._directory.mkdir(mode=0o700, exist_ok=True)
            flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
            self._descriptor = os.open(self._directory / segment_name, flags, 0o600)
        self.add_record(int.from_bytes(os.urandom(_ID_BYTES)), 0)

    def add_record(self, end_offset: int, row_count: int) -> None:
        """Call this once the record is durable in the open segment."""
        if self._descriptor is not None:
            with contextlib.suppress(OSError):
                if os.write(self._descriptor, _ENTRY.pack(end_offset, row_count)) < _ENTRY.size:
                    self.close()  # later entries would be misaligned

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            with contextlib.suppress(OSError):
                os.close(descriptor)

    def list_files(self) -> list[Path]:
        with contextlib.suppress(OSError):
            return list_log_files(self._directory)
        return []

    def read_segment_size(self, segment_name: str) -> int:
        """Return the least size that the segment has had."""
        return max((offset for offset, _ in self._read_entries(segment_name)[1:]), default=0)

    def list_positions(self, start: int, stop: int) -> list[int]:
        """Return those of the labels that were stored in the range `(start, stop)`."""
        positions: list[int] = []
        for path in self.list_files():
            first, last = get_segment_range(path)
            if first < stop and start < last:
                for offset, row_count in self._read_entries(path.name):
                    if start < (end := first + offset) <= min(stop, last):
                        positions += range(end + 1 - row_count, end + 1)
        return positions

    def count_labels(self, previous: UsedLabels, used: UsedLabels) -> int:
        """Count those that `used` has and `previous` lacks."""
        start = previous.get_first_unused_position() - 1
        positions = np.array(self.list_positions(start, POSITION_MAX), np.int64)
        return int((previous.find_unused(positions) & ~used.find_unused(positions)).sum())

    def create_marks(self, previous: UsedLabels, used: UsedLabels) -> tuple[LabelMark, ...]:
        """Describe the segments that the first unused position passes, from `previous` on."""
        start, stop = (item.get_first_unused_position() - 1 for item in (previous, used))
        segments = self._list_segments(start, stop) if start < stop else []
        marks = [(key, min(size, stop - first)) for key, first, size in segments]
        return tuple(marks[: LABEL_MARK_COUNT_MAX - 1] + marks[LABEL_MARK_COUNT_MAX - 1 :][-1:])

    def find_marked_position(self, marks: Iterable[LabelMark]) -> int:
        """Return the position up to which `marks` show this disk's labels as used, or 0."""
        segments = {key: (first, size) for key, first, size in self._list_segments(0, POSITION_MAX)}
        known = ((segments[key], offset) for key, offset in marks if key in segments)
        return max((first + min(size, offset) for (first, size), offset in known), default=0)

    def has_unused_labels(self, used: UsedLabels, end: int) -> bool:
        """Return whether a segment before the position `end` can have any."""
        segments = self._list_segments(used.get_first_unused_position() - 1, end)
        return any(used.may_have_unused(first, first + size) for _, first, size in segments)

    def remove_used_segments(self, kept_names: set[str], used: UsedLabels) -> None:
        """`kept_names` are the segments that the log still has."""
        for path in self.list_files():
            if path.name not in kept_names and not used.may_have_unused(*get_segment_range(path)):
                with contextlib.suppress(OSError):
                    path.unlink()

    def remove_segment(self, segment_name: str) -> None:
        """Remove it durably, so that the labels of a settled tombstone are not reported again."""
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            (self._directory / segment_name).unlink(missing_ok=True)
            sync_directory(self._directory)

    def _list_segments(self, start: int, stop: int) -> list[tuple[int, int, int]]:
        """Return the id, the first position and the size of each that overlaps the range."""
        segments = []
        for path in self.list_files():
            first, last = get_segment_range(path)
            entries = self._read_entries(path.name) if first < stop and start < last else []
            if len(entries) > 1 and 0 < entries[0][0] < 256**_ID_BYTES and entries[0][1] == 0:
                segments.append((entries[0][0], first, min(entries[-1][0], last - first - 1)))
        return segments

    def _read_entries(self, segment_name: str) -> list[tuple[int, int]]:
        with contextlib.suppress(OSError):
            content = (self._directory / segment_name).read_bytes()
            return list(_ENTRY.iter_unpack(content[: len(content) - len(content) % _ENTRY.size]))
        return []
