"""The queue of admitted requests, already divided into batches."""

import math
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

import msgspec

from mirabel.scheduling.latency import LatencyModel

R = TypeVar("R")

# A delayed plan is divided again with the first of these fractions of the margin that suffices.
_MARGIN_FRACTIONS = (1.0, 0.5, 0.1)


class Entry(msgspec.Struct, Generic[R], gc=False):
    request: R
    task_indices: tuple[int, ...]
    row_count: int
    decode_s: float
    deadline_s: float
    timeout_s: float


class PlannedBatch(msgspec.Struct, Generic[R], gc=False):
    entries: list[Entry[R]]
    row_count: int = 0
    decode_s: float = 0.0
    due_s: float = math.inf  # the earliest deadline less its margin
    is_closed: bool = False  # no request joins it

    def add_entry(self, entry: Entry[R], due_s: float) -> None:
        self.entries.append(entry)
        self.row_count += entry.row_count
        self.decode_s += entry.decode_s
        if due_s < self.due_s:
            self.due_s = due_s


def divide_entries(
    entries: list[Entry[R]],
    compute_margin: Callable[[Entry[R]], float],
    latency: LatencyModel,
    batch_rows_max: int,
    now_s: float,
) -> deque[PlannedBatch[R]]:
    """Plan `entries` again after a stall or a slowdown.

    A late start is usually absorbed: the oldest requests run in a smaller batch, and the newer
    ones move to the next. Requests that are predicted to miss go last, where they delay no other.
    """
    for margin_fraction in _MARGIN_FRACTIONS:
        plan, missing = deque[PlannedBatch[R]](), []
        finish_s, batch_limit_s = now_s, -math.inf
        for entry in entries:
            margin_s = compute_margin(entry)
            rows_s = latency.predict_work(entry.row_count, entry.decode_s)
            limit_s = entry.deadline_s - margin_fraction * margin_s
            if (
                finish_s + rows_s > min(batch_limit_s, limit_s)
                or plan[-1].row_count + entry.row_count > batch_rows_max
            ):
                if finish_s + latency.overhead_s + rows_s > limit_s:
                    missing.append(entry)
                    continue
                plan.append(PlannedBatch([]))
                finish_s, batch_limit_s = finish_s + latency.overhead_s, limit_s
            finish_s, batch_limit_s = finish_s + rows_s, min(batch_limit_s, limit_s)
            plan[-1].add_entry(entry, entry.deadline_s - margin_s)
        if not missing:
            break
    for index, entry in enumerate(missing):
        if not index or plan[-1].row_count + entry.row_count > batch_rows_max:
            plan.append(PlannedBatch([]))
        plan[-1].add_entry(entry, -math.inf)
    return plan
