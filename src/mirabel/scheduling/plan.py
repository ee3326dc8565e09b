"""The queue of admitted requests, already divided into batches."""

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
        finish_s, batch_limit_s = now_s, -math.inf
        for entry in entries:
            deadline_s, timeout_s = entry.deadline_s, entry.timeout_s
            limit_s = host.compute_due_time(deadline_s, margin_fraction * timeout_s, now_s)
            rows_s = entry.row_count * latency.row_s
            if (
                finish_s + rows_s > min(limit_s, batch_limit_s)
                or plan[-1].row_count + entry.row_count > batch_rows_max
            ):
                if finish_s + latency.overhead_s + rows_s > limit_s:
                    expired.append(entry)
                    continue
                plan.append(PlannedBatch([], 0, math.inf))
                finish_s, batch_limit_s = finish_s + latency.overhead_s, limit_s
            finish_s, batch_limit_s = finish_s + rows_s, min(limit_s, batch_limit_s)
            batch = plan[-1]
            batch.entries.append(entry)
            batch.row_count += entry.row_count
            batch.due_s = min(batch.due_s, host.compute_due_time(deadline_s, timeout_s, now_s))
        if not expired:
            break
    return plan, expired
