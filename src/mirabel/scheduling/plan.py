"""The queue of admitted requests, already divided into batches."""

import math
from collections import deque
from typing import Generic, TypeVar

from mirabel.scheduling.latency import LatencyModel

R = TypeVar("R")

# The request, task index, row count, due time and deadline. The due time is the deadline less the
# safety margin.
Entry = tuple[R, int, int, float, float]

# After a delay, the plan is rebuilt with the first of these fractions of the margin that suffices.
_MARGIN_FRACTIONS_SPENT = (0.4, 0.7, 0.95)


class PlannedBatch(Generic[R]):
    __slots__ = ("due_s", "entries", "row_count")

    def __init__(self, entry: Entry[R]) -> None:
        self.entries = [entry]
        self.row_count = entry[2]
        self.due_s = entry[3]

    def add_entry(self, entry: Entry[R]) -> None:
        self.entries.append(entry)
        self.row_count += entry[2]
        if entry[3] < self.due_s:
            self.due_s = entry[3]


Plan = deque[PlannedBatch[R]]


def is_plan_feasible(plan: Plan[R], latency: LatencyModel, margin_s: float, now_s: float) -> bool:
    finish_s = now_s - _MARGIN_FRACTIONS_SPENT[0] * margin_s
    for batch in plan:
        finish_s += latency.overhead_s + latency.row_s * batch.row_count
        if finish_s > batch.due_s:
            return False
    return True


def rebuild_plan(
    plan: Plan[R], latency: LatencyModel, batch_rows_max: int, now_s: float
) -> tuple[Plan[R], list[R]]:
    """Divide the queue again after a stall or a slowdown. Return it and the expired requests.

    A late start is usually absorbed: the oldest requests run in a smaller batch, and the newer
    ones, whose deadlines are later, move to the next.
    """
    entries = [entry for batch in plan for entry in batch.entries]
    for margin_fraction in _MARGIN_FRACTIONS_SPENT:
        plan, expired = _divide_queue(entries, latency, batch_rows_max, margin_fraction, now_s)
        if not expired:
            break
    return plan, expired


def _divide_queue(
    entries: list[Entry[R]],
    latency: LatencyModel,
    batch_rows_max: int,
    margin_fraction: float,
    now_s: float,
) -> tuple[Plan[R], list[R]]:
    plan: Plan[R] = deque()
    expired = []
    finish_s, batch_limit_s = now_s, -math.inf
    for entry in entries:
        request, _, row_count, due_s, deadline_s = entry
        limit_s = due_s + margin_fraction * (deadline_s - due_s)
        rows_s = row_count * latency.row_s
        if (
            finish_s + rows_s <= min(limit_s, batch_limit_s)
            and plan[-1].row_count + row_count <= batch_rows_max
        ):
            plan[-1].add_entry(entry)
            finish_s, batch_limit_s = finish_s + rows_s, min(limit_s, batch_limit_s)
        elif finish_s + latency.overhead_s + rows_s <= limit_s:
            plan.append(PlannedBatch(entry))
            finish_s, batch_limit_s = finish_s + latency.overhead_s + rows_s, limit_s
        else:
            expired.append(request)
    return plan, expired
