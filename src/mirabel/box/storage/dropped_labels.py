"""Finds the unused labels that the log has lost, by eviction or damage, and reports each once.

A report precedes the deletion of its evidence. So a crash can repeat a report, but never loses one.
"""

import contextlib
import logging
import zlib
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from mirabel.box.storage.evicted_labels import (
    estimate_tombstone,
    list_lost_positions,
    list_tombstones,
    read_tombstone,
    replace_tombstone,
)
from mirabel.box.storage.label_audit import Hole, find_holes
from mirabel.box.storage.label_index import LabelIndex
from mirabel.box.storage.label_log import find_log_start
from mirabel.box.storage.label_segments import (
    LogPosition,
    get_log_directory,
    get_segment_range,
    pack_position,
    unpack_position,
)
from mirabel.common.files import write_atomically
from mirabel.learning.model.backbone import Array
from mirabel.learning.training.position_ranges import (
    Ranges,
    find_in_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from mirabel.learning.training.unused_labels import UsedLabels

logger = logging.getLogger(__name__)

DropCause = Literal["disk", "count", "damage", "outlier"]
# Gets the cause, the number of labels, and a position that identifies the report.
DropReporter = Callable[[DropCause, int, int], None]

# A file that this many reviews in a row could not read is given up.
_TOMBSTONE_READ_COUNT_MAX, _SEGMENT_READ_COUNT_MAX = 8, 64


class DroppedLabels:
    """For the agent's disk thread. No method raises `OSError`; the next call tries again."""

    def __init__(self, data_dir: Path, input_bytes: int, report_labels: DropReporter) -> None:
        self._data_dir, self._directory = data_dir, get_log_directory(data_dir)
        self._index, self._input_bytes = LabelIndex(data_dir), input_bytes
        self._report_labels = report_labels
        self._path = self._directory / "damaged"
        self.damaged_ranges = self._read_ranges()  # whose unused labels have been reported
        self._evicted_end = 0
        self._tombstones: dict[Path, Array] = {}
        self._reported: dict[int, Array] = {}  # by the start of a tombstone that still has them
        self._tombstone_failure_counts: Counter[Path] = Counter()
        self._segment_failure_counts: Counter[int] = Counter()

    @property
    def has_tombstones(self) -> bool:
        """Whether `settle_evicted_labels` has anything to do."""
        return bool(self._tombstones)

    def load_tombstones(self, used: UsedLabels) -> int:
        """Return the position before which the log has no label, and each tombstone is loaded.

        Unused labels are evicted oldest first, so all of those precede the log's start.
        """
        start, self._tombstones = find_log_start(self._data_dir), {}
        try:
            paths = list_tombstones(self._directory)
        except OSError:
            return 0
        for path in paths:
            try:
                self._tombstones[path] = read_tombstone(path, used, self._input_bytes)
            except FileNotFoundError:
                continue
            except OSError:
                self._tombstone_failure_counts[path] += 1
                if self._tombstone_failure_counts[path] < _TOMBSTONE_READ_COUNT_MAX:
                    start = min(start, unpack_position(get_segment_range(path)[0]))
                    break
                self._tombstones[path] = estimate_tombstone(path, used, self._input_bytes)
        self._evicted_end = pack_position(start) if start > LogPosition(1, 0) else 0
        return self._evicted_end

    def settle_evicted_labels(self, end: int, used: UsedLabels, next_used: UsedLabels) -> None:
        """Report the loaded labels before `end`, except those that only `next_used` has.

        Those await the verdict on the stored update.
        """
        tombstones, self._tombstones = self._tombstones, {}
        for path, positions in tombstones.items():
            if get_segment_range(path)[1] <= end:
                unused = positions[used.find_unused(positions)]
                self._settle_tombstone(path, unused, used, next_used)

    def settle_damaged_labels(self, end: int, used: UsedLabels) -> OSError | None:
        """Report the unused labels up to `end` that have neither an intact record nor a tombstone.

        No update may await its verdict. Return an error that has kept labels from being read.
        """
        try:
            holes = find_holes(self._directory, used, end, self._input_bytes)
            tombstones = tuple(map(get_segment_range, list_tombstones(self._directory)))
        except OSError as error:
            return None if isinstance(error, FileNotFoundError) else error
        counts = self._segment_failure_counts
        self._segment_failure_counts = counts = Counter(
            {hole.start: counts[hole.start] + 1 for hole in holes if hole.error}
        )
        known, last_error = merge_ranges(self.damaged_ranges + tombstones), None
        for hole in holes:
            if hole.error and counts[hole.start] < _SEGMENT_READ_COUNT_MAX:
                last_error = hole.error
            elif ranges := subtract_ranges(((hole.start, hole.stop),), known):
                self._settle_hole(hole, ranges, used)
        return last_error

    def _settle_tombstone(
        self, path: Path, positions: Array, used: UsedLabels, next_used: UsedLabels
    ) -> None:
        first, last = get_segment_range(path)
        reported = self._reported.get(first, positions[:0])
        positions = np.setdiff1d(positions, reported)
        positions = positions[~find_in_ranges(self.damaged_ranges, positions)]
        is_dropped = next_used.find_unused(positions)
        if len(dropped := positions[is_dropped]):
            self._report_labels("disk", len(dropped), int(dropped[-1]))
            self._reported[first] = np.union1d(reported, dropped)
        elif len(positions):
            return
        # Without the file, the segment's exceptions would be reported again as missing.
        exceptions = np.concatenate([used.list_exceptions(), next_used.list_exceptions()])
        is_needed = bool(find_in_ranges(((first, last),), exceptions).any())
        with contextlib.suppress(OSError):
            self._index.remove_segment(path.stem)
            replace_tombstone(path, positions[~is_dropped], is_needed)
            self._reported.pop(first, None)
            self._tombstone_failure_counts.pop(path, None)

    def _settle_hole(self, hole: Hole, ranges: Ranges, used: UsedLabels) -> None:
        """`ranges` is the part of `hole` that has not been settled."""
        found = hole.positions
        if not hole.byte_count:  # the file is missing or truncated
            found = [x for item in ranges for x in self._index.list_positions(*item)]
        positions = list_lost_positions(hole.start, hole.stop, found, used)
        positions = positions[find_in_ranges(ranges, positions)]
        if hole.byte_count:
            segment_number, offset = unpack_position(hole.start)
            details = {"segment": segment_number, "offset": offset, "bytes": hole.byte_count}
            logger.warning("label_log_damaged", extra=details)
        elif len(positions) == 0:  # as after the last record of a segment
            ranges = intersect_ranges(ranges, used.drop_labels(self._evicted_end).gaps)
        if len(positions):
            self._report_labels("damage", len(positions), int(positions[-1]))
        if ranges:
            ranges = merge_ranges(self.damaged_ranges + ranges)
            self.damaged_ranges = tuple(item for item in ranges if used.may_have_unused(*item))
            with contextlib.suppress(OSError):  # then a restart repeats the report
                content = zlib.compress(msgspec.msgpack.encode(self.damaged_ranges))
                self._directory.mkdir(mode=0o700, exist_ok=True)
                write_atomically(self._path, content)

    def _read_ranges(self) -> Ranges:
        with contextlib.suppress(OSError, zlib.error):  # its checksum covers the content
            return msgspec.msgpack.decode(zlib.decompress(self._path.read_bytes()), type=Ranges)
        return ()
