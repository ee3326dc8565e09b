"""The positions of evicted labels that are neither counted nor reported as dropped yet.

The trainer or the stored update may still count such a label. So the log's writer leaves a
tombstone for each segment that it evicts with unused labels, and only the agent removes one.
"""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from mirabel.box.storage.label_segments import (
    estimate_positions,
    get_segment_range,
    is_compacted,
    list_label_positions,
    list_log_files,
    locate_damaged_labels,
    read_bodies,
    read_row_count,
)
from mirabel.common.files import write_atomically
from mirabel.learning.model.backbone import Array
from mirabel.learning.training.position_ranges import POSITION_MAX, find_in_ranges
from mirabel.learning.training.unused_labels import UsedLabels

_SUFFIX = ".evicted"
# Of a tombstone that is the segment itself, whole or compacted.
_SEGMENT_SUFFIX, _COMPACTED_SUFFIX = ".retired", ".retired_part"


def write_tombstone(segment_path: Path, used: UsedLabels) -> None:
    """Call this before deleting the segment. Raise `OSError` if it must stay.

    A segment that is damaged or unreadable, or on a full disk, is renamed to be its own tombstone.
    """
    suffix = _COMPACTED_SUFFIX if is_compacted(segment_path) else _SEGMENT_SUFFIX
    try:
        found = [] if is_compacted(segment_path) else list_label_positions(segment_path)
        if len(positions := list_lost_positions(*get_segment_range(segment_path), found, used)):
            _write_positions(segment_path, positions)
    except (OSError, ValueError):
        with contextlib.suppress(FileNotFoundError):
            segment_path.rename(segment_path.with_suffix(suffix))


def list_tombstones(directory: Path) -> list[Path]:
    """Return them oldest first. Raise `OSError`."""
    suffixes = (_SUFFIX, _SEGMENT_SUFFIX, _COMPACTED_SUFFIX)
    return [path for path in list_log_files(directory) if path.suffix in suffixes]


def read_tombstone(path: Path, used: UsedLabels, input_bytes: int) -> Array:
    """Return the positions of its labels that `used` lacks. Raise `OSError`."""
    content, first = path.read_bytes(), get_segment_range(path)[0]
    if path.suffix == _SUFFIX or not content:
        positions: Array = np.frombuffer(content, "<i8", len(content) // 8)
        return np.compress(used.find_unused(positions), positions)
    if path.suffix == _COMPACTED_SUFFIX:  # all of its labels are exceptions
        return list_lost_positions(*get_segment_range(path), (), used)
    found, offset = [], 0
    for start, stop, body in [*read_bodies(path, 0, POSITION_MAX), (len(content), 0, b"")]:
        found += locate_damaged_labels(content[offset:start], first + offset, input_bytes, not body)
        found += [first + stop - row for row in range(read_row_count(body) if body else 0)]
        offset = stop
    return list_lost_positions(*get_segment_range(path), found, used)


def estimate_tombstone(path: Path, used: UsedLabels, input_bytes: int) -> Array:
    """As `read_tombstone`, for a file that cannot be read. The positions are invented."""
    (first, last), byte_count = get_segment_range(path), 0
    with contextlib.suppress(OSError):
        byte_count = path.stat().st_size
    if path.suffix == _SUFFIX:
        return last - np.arange(byte_count // 8)
    positions = estimate_positions(first, first + byte_count, input_bytes)
    return list_lost_positions(first, last, positions, used)


def list_lost_positions(start: int, stop: int, found: Sequence[int], used: UsedLabels) -> Array:
    """Return the range's exceptions, and the other unused labels among the `found` positions."""
    exceptions, ranges = used.list_exceptions(), ((start, stop),)
    positions = np.array(found, np.int64)
    positions = positions[find_in_ranges(used.find_unused_ranges(ranges), positions)]
    return np.union1d(positions, exceptions[find_in_ranges(ranges, exceptions)])


def replace_tombstone(path: Path, positions: Array, is_needed: bool) -> None:
    """Keep only `positions`. An empty one stays if `is_needed`. Raise `OSError`."""
    if len(positions):
        _write_positions(path, positions)
        if path.suffix != _SUFFIX:
            path.unlink()
    elif is_needed:
        os.truncate(path, 0)
    else:
        path.unlink()


def _write_positions(segment_path: Path, positions: Array) -> None:
    content = positions.astype("<i8").tobytes()
    write_atomically(segment_path.with_suffix(_SUFFIX), content, mode=0o600)
