"""The queue of admitted requests, already divided into batches."""

import functools
import math
from collections import deque
from typing import Generic, TypeVar

import msgspec

from mirabel.scheduling.host import HostModel
from mirabel.scheduling.latency import LatencyModel

R = TypeVar("R")

# A delayed plan is divided again with the first of these fractions of the margin that suffices.
_MARGIN_FRACTIONS = (1.0, 0.6, 0.3, 0.05)


class Entry(msgspec.Struct, Generic[R], gc=False):
    request: R
    task_indices: tuple[int, ...]
    row_count: int
    deadline_s: float
    timeout_s: float


class PlannedBatch(msgspec.Struct, Generic[R], gc=False):
    entries: list[Entry[R]]
    row_count: int
    due_s: float  # the earliest deadline less its margin


def repair_plan(
    plan: deque[PlannedBatch[R]],
    latency: LatencyModel,
    host: HostModel,
    batch_rows_max: int,
    now_s: float,
) -> tuple[deque[PlannedBatch[R]], list[Entry[R]]]:
    """Divide the queue again after a stall or a slowdown. Return it and the expired entries.

    A late start is usually absorbed: the oldest requests run in a smaller batch, and the newer
    ones, whose deadlines are later, move to the next.
    """
    entries = [entry for batch in plan for entry in batch.entries]
    for margin_fraction in _MARGIN_FRACTIONS:
        plan, expired = deque(), []
        start_s = finish_s = now_s
        batch_limit_s = -math.inf
        for entry in entries:
            compute_due_time = functools.partial(host.compute_due_time, entry.deadline_s)
            timeout_s, rows_s = margin_fraction * entry.timeout_s, entry.row_count * latency.row_s
            limit_s = min(batch_limit_s, compute_due_time(timeout_s, now_s, start_s))
            if finish_s + rows_s > limit_s or plan[-1].row_count + entry.row_count > batch_rows_max:
                limit_s = compute_due_time(timeout_s, now_s, finish_s)
                if finish_s + latency.overhead_s + rows_s > limit_s:
                    expired.append(entry)
                    continue
                plan.append(PlannedBatch([], 0, math.inf))
                start_s, finish_s = finish_s, finish_s + latency.overhead_s
            finish_s, batch_limit_s = finish_s + rows_s, limit_s
            batch = plan[-1]
            batch.entries.append(entry)
            batch.row_count += entry.row_count
            batch.due_s = min(batch.due_s, compute_due_time(entry.timeout_s, now_s, start_s))
        if not expired:
            break
    return plan, expired
