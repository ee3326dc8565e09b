"""Checks that the log still has every unused label."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from mirabel.box.storage.label_segments import (
    estimate_positions,
    get_segment_range,
    is_compacted,
    list_segments,
    locate_damaged_labels,
    read_bodies,
)
from mirabel.learning.training.position_ranges import (
    merge_ranges,
    subtract_ranges,
)
from mirabel.learning.training.unused_labels import UsedLabels


class Hole(NamedTuple):
    """A range of positions in which the log has no intact record."""

    start: int
    stop: int
    positions: Sequence[int] = ()  # of the labels that its bytes had
    byte_count: int = 0
    error: OSError | None = None  # the bytes may be intact


def find_holes(directory: Path, used: UsedLabels, end: int, input_bytes: int) -> list[Hole]:
    """Return those up to `end` that can have had unused labels. Raise `OSError`."""
    holes, covered = [], []
    for path in list_segments(directory):
        first, last = get_segment_range(path)
        if first < end and used.may_have_unused(first, last):
            segment_holes, byte_count = (
                _check_compacted(path)
                if is_compacted(path)
                else _check_segment(path, end - first, input_bytes)
            )
            holes += segment_holes
            covered.append((first, first + byte_count))
    holes += [Hole(*item) for item in subtract_ranges(((0, end),), merge_ranges(covered))]
    return [hole for hole in holes if used.may_have_unused(hole.start, hole.stop)]


def _check_compacted(path: Path) -> tuple[list[Hole], int]:
    """As `_check_segment`. One checksum covers the file, and its size is that of its range."""
    first, last = get_segment_range(path)
    try:
        is_intact = bool(list(read_bodies(path, 0, last - first)))
    except FileNotFoundError:
        raise
    except OSError as error:
        return [Hole(first, last, error=error)], last - first
    return [] if is_intact else [Hole(first, last, (), path.stat().st_size)], last - first


def _check_segment(path: Path, offset_max: int, input_bytes: int) -> tuple[list[Hole], int]:
    """Return the damaged ranges that end by `offset_max`, and the size of the segment."""
    holes, offset, first = [], 0, get_segment_range(path)[0]
    size = path.stat().st_size

    def add_hole(stop: int) -> None:
        with path.open("rb") as file:
            file.seek(offset)
            content = file.read(stop - offset)
        positions = locate_damaged_labels(content, first + offset, input_bytes, stop == size)
        holes.append(Hole(first + offset, first + stop, positions, stop - offset))

    try:
        for start, stop, _ in read_bodies(path, 0, size):
            if offset < start <= offset_max:
                add_hole(start)
            offset = stop
        if offset < size <= offset_max:
            add_hole(size)
    except FileNotFoundError:
        raise
    except OSError as error:
        if offset < size <= offset_max:
            positions = estimate_positions(first + offset, first + size, input_bytes)
            holes.append(Hole(first + offset, first + size, positions, size - offset, error))
    return holes, size
