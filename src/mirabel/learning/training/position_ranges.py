"""Sets of label positions, as sorted and disjoint ranges.

A range `(start, stop)` has the positions above `start`, up to and including `stop`.
"""

from collections.abc import Iterable

import numpy as np

from mirabel.learning.model.backbone import Array

POSITION_MAX = (1 << 63) - 1

Ranges = tuple[tuple[int, int], ...]


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> Ranges:
    """`ranges` may be unsorted, empty or overlapping."""
    merged: list[tuple[int, int]] = []
    for start, stop in sorted(item for item in ranges if item[0] < item[1]):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], stop))
        else:
            merged.append((start, stop))
    return tuple(merged)


def invert_ranges(ranges: Ranges) -> Ranges:
    starts, stops = [0, *(stop for _, stop in ranges)], [start for start, _ in ranges]
    return merge_ranges(zip(starts, [*stops, POSITION_MAX], strict=True))


def subtract_ranges(first: Ranges, second: Ranges) -> Ranges:
    return first and invert_ranges(merge_ranges(invert_ranges(first) + second))


def intersect_ranges(first: Ranges, second: Ranges) -> Ranges:
    return first and subtract_ranges(first, invert_ranges(second))


def find_in_sorted(members: Array, positions: Array) -> Array:
    """Return `np.isin(positions, members)` for sorted `members`, in a tenth of its calls."""
    is_member: Array = members.searchsorted(positions) != members.searchsorted(positions, "right")
    return is_member


def find_in_ranges(ranges: Ranges, positions: Array) -> Array:
    """Return, for each of `positions`, whether a range has it."""
    is_inside: Array = np.array(ranges, np.int64).ravel().searchsorted(positions) % 2 == 1
    return is_inside
