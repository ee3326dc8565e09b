"""A shard's arrivals in order of time, prepared in steps too short to delay a request."""

import itertools
import math
from collections import deque
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.traffic import WINDOW_S, Arrivals, Traffic

# The time from the start of traffic in ns, the box, the route, the row, and the request's entries.
Arrival = tuple[int, int, int, int, bytes]

_COLUMN_COUNT = len(Arrivals._fields) + 1
_SLICE_COUNT = 50  # per window; a slice is sorted and converted in one step
_SLICE_NS = round(WINDOW_S * 1e9) // _SLICE_COUNT


def decode_entries(content: bytes) -> tuple[NDArray[np.int64], Arrivals]:
    """Return the box indices and the columns of concatenated entries. Their times are in ns."""
    box_indices, *columns = np.frombuffer(content, np.int64).reshape(-1, _COLUMN_COUNT).T
    return box_indices, Arrivals._make(columns)


class Schedule:
    def __init__(self, traffic: Traffic, box_indices: Sequence[int], duration_s: float) -> None:
        self._traffic = traffic
        self._box_indices = box_indices
        self._window_count = math.ceil(duration_s / WINDOW_S)
        self._slices: deque[list[NDArray[np.int64]]] = deque()
        self._steps = self._generate_windows()
        self._generated_count = 0  # in pairs of a box and a window
        self._arrivals: deque[Arrival] = deque()
        self.scheduled_count = 0
        self.generate_ahead(0)

    def generate_ahead(self, now_ns: int) -> None:
        """Generate the next window evenly over the current one, finishing a little early."""
        target_count = (now_ns / (WINDOW_S * 1e9) + 1.2) * len(self._box_indices)
        while self._generated_count < target_count and next(self._steps, False):
            self._generated_count += 1

    def get_arrivals(self) -> deque[Arrival]:
        """Return the next arrivals, for the caller to pop. They may be empty before the end."""
        while not self._arrivals and self._slices:
            table = np.concatenate(self._slices.popleft())
            content = table[np.argsort(table[:, 1], kind="stable")].tobytes()
            box_indices, entries = decode_entries(content)
            starts = entries.find_request_starts()
            offsets = [*(starts * _COLUMN_COUNT * 8).tolist(), len(content)]
            columns = (entries.time_s, box_indices, entries.routes, entries.rows)
            self._arrivals.extend(
                zip(
                    *(column[starts].tolist() for column in columns),
                    [content[start:end] for start, end in itertools.pairwise(offsets)],
                    strict=True,
                )
            )
        return self._arrivals

    def _generate_windows(self) -> Iterator[bool]:
        for window_index in range(self._window_count):
            start_s = window_index * WINDOW_S
            edges_ns = (window_index * _SLICE_COUNT + np.arange(1, _SLICE_COUNT)) * _SLICE_NS
            slices: list[list[NDArray[np.int64]]] = [[] for _ in range(_SLICE_COUNT)]
            for box_index in self._box_indices:
                times_s, *columns = self._traffic.generate_arrivals(
                    box_index, start_s, start_s + WINDOW_S
                )
                times_ns = (times_s * 1e9).astype(np.int64)
                table = np.column_stack([np.full_like(times_ns, box_index), times_ns, *columns])
                bounds = [0, *np.searchsorted(times_ns, edges_ns).tolist(), len(table)]
                for index, parts in enumerate(slices):
                    parts.append(table[bounds[index] : bounds[index + 1]])
                self.scheduled_count += len(table)
                yield True
            self._slices.extend(slices)
