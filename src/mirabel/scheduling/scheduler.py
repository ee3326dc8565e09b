"""Admission and batch start times for one device. docs/scheduling.md explains the rules.

The scheduler keeps a plan: a FIFO queue of batches, each predicted to finish a safety margin
before the earliest deadline in it. A request is admitted only if the plan still holds with the
request at its end. The server and the simulator drive it in the same way:

    on arrival:                     refusal = admit(...)
    at get_start_time():            batch = start_batch(now_s), and run it if batch.row_count > 0
    when that batch has completed:  finish_batch(duration_s, now_s)

Each of these calls can change `get_start_time()`. Nothing here depends on training.
"""

import math
from collections import deque
from typing import Generic, Literal, NamedTuple, TypeVar

from mirabel.scheduling.fairness import TaskLoad
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings

R = TypeVar("R")

Refusal = Literal["deadline", "overload", "fair_share"]

# A box is busy once batches of one row would occupy this fraction of the device.
_BUSY_UTILIZATION = 0.5
# With less overhead per batch, waiting saves too little to justify the added latency.
_LAZY_OVERHEAD_MIN_S = 0.0005
# A new batch needs room for the smallest size that sustains the offered rate, up to this fraction
# of the admission window.
_PROTECTION_FRACTION_MAX = 0.5
# Under overload, tasks without priority leave this fraction of the window to those with it.
_PRIORITY_RESERVE_FRACTION = 0.05
_LATENESS_HALF_LIFE_S = 20.0
_PROBE_INTERVAL_S = 0.25
_GAP_GAIN = 0.1
_LATENESS_GAIN = 0.02
# A higher mean lateness shows that the host is short of CPU time. A quiet box then batches too,
# over this fraction of the window, because a batch costs the host far more than a row does.
_CONTENDED_LATENESS_S = 0.0015
_CONTENDED_WINDOW_FRACTION = 0.55
# After a delay, the plan is rebuilt with the first of these fractions of the margin that suffices.
_MARGIN_FRACTIONS_SPENT = (0.5, 0.75, 0.95)

# The request, task index, row count, planned finish time at the latest, and deadline.
_Entry = tuple[R, int, int, float, float]


class Batch(NamedTuple, Generic[R]):
    """The rows to run now. A batch with rows and no requests is a probe of the device's speed."""

    requests: list[R]
    row_count: int
    expired: list[R]  # admitted earlier, and no longer answerable by their deadlines


class _PlannedBatch(Generic[R]):
    __slots__ = ("due_s", "entries", "row_count")

    def __init__(self, entry: _Entry[R]) -> None:
        self.entries = [entry]
        self.row_count = entry[2]
        self.due_s = entry[3]


class BatchScheduler(Generic[R]):
    """`R` is the caller's request type, which the scheduler never inspects."""

    def __init__(
        self, settings: ServingSettings, deadline_s: float, task_count: int, latency: LatencyModel
    ) -> None:
        self.latency = latency
        self._settings = settings
        self._deadline_s = deadline_s
        self._batch_rows_max = settings.batch_rows_max
        self._load = TaskLoad(task_count)
        self._credits = [0.0] * task_count
        self._plan: deque[_PlannedBatch[R]] = deque()
        self._queued_row_count = 0
        self._running: list[_Entry[R]] | None = None
        self._running_row_count = 0
        self._free_at_s = self._started_at_s = -math.inf
        # The mean time for which the device idles between two batches although one is due.
        self._gap_s = 0.0
        self._gap_started_at_s: float | None = None
        self._needs_probe = False
        self._overlapped_at_s = -math.inf
        self._lateness_s = self._mean_lateness_s = 0.0
        self._lateness_at_s = 0.0
        self._is_flushing = False
        # `_update_policy` derives these from the load.
        self.is_lazy = False
        self.margin_s = self._headroom_s = self._reserve_s = 0.0
        self._protected_s = self._protected_max_s = 0.0

    def admit(
        self,
        request: R,
        task_index: int,
        row_count: int,
        arrival_s: float,
        now_s: float,
        timeout_s: float | None = None,
    ) -> Refusal | None:
        """Add `request` to the plan, or return why not. `timeout_s` may shorten the deadline."""
        load = self._load
        if now_s >= load.update_at_s:
            self._update_policy(now_s)
        load.row_counts[task_index] += row_count
        fraction = load.admitted_fractions[task_index]
        if fraction < 1.0:
            self._credits[task_index] += fraction * row_count
            if self._credits[task_index] < row_count:
                return "fair_share"
            self._credits[task_index] -= row_count

        if timeout_s is None or timeout_s >= self._deadline_s:
            deadline_s = arrival_s + self._deadline_s
            due_s = deadline_s - self.margin_s
        else:
            deadline_s = arrival_s + timeout_s
            due_s = deadline_s - min(self.margin_s, timeout_s / 2)
        entry = (request, task_index, row_count, due_s, deadline_s)

        plan, overhead_s, row_s = self._plan, self.latency.overhead_s, self.latency.row_s
        has_priority = load.has_priority[task_index]
        plan_end_s = self._free_at_s if self._free_at_s > now_s else now_s
        if plan:
            self._overlapped_at_s = now_s
            plan_end_s += len(plan) * (overhead_s + self._gap_s) + self._queued_row_count * row_s
            last = plan[-1]
            batch_due_s = due_s if due_s < last.due_s else last.due_s
            finish_s = plan_end_s + row_count * row_s + (0.0 if has_priority else self._reserve_s)
            if finish_s <= batch_due_s and last.row_count + row_count <= self._batch_rows_max:
                last.entries.append(entry)
                last.row_count += row_count
                last.due_s = batch_due_s
                self._queued_row_count += row_count
                return None
        elif self._running is not None:
            self._overlapped_at_s = now_s

        is_idle = not plan and self._running is None
        if plan_end_s + overhead_s + row_count * row_s > due_s or row_count > self._batch_rows_max:
            # Without batches there are no measurements, so a pessimistic estimate would persist.
            if is_idle and now_s > self.latency.measured_at_s + _PROBE_INTERVAL_S:
                self._needs_probe = self.latency.slowdown > 1.01
            if plan and deadline_s == arrival_s + self._deadline_s:
                load.refused_row_count += row_count
            return "deadline"
        # A batch that opens with little room stays small, and its overhead leaves even less room
        # for the next. Refusing now keeps batches large enough to sustain the offered rate.
        room_s = arrival_s + self._deadline_s - self.margin_s - plan_end_s
        # A long plan shows a burst before the estimate of the rate does.
        protected_s = self._protected_s if len(plan) < 3 else self._protected_max_s
        if room_s < protected_s and not has_priority and not is_idle:
            load.refused_row_count += row_count
            return "overload"
        plan.append(_PlannedBatch(entry))
        self._queued_row_count += row_count
        return None

    def get_start_time(self) -> float:
        """Return when to call `start_batch`: possibly in the past, or infinity for never."""
        plan = self._plan
        if self._running is not None:
            return math.inf
        if not plan:
            return -math.inf if self._needs_probe else math.inf
        first = plan[0]
        if not self.is_lazy or len(plan) > 1 or first.row_count == self._batch_rows_max:
            return -math.inf
        latency = self.latency
        return first.due_s - self._headroom_s - latency.overhead_s - first.row_count * latency.row_s

    def predict_start_time(self, now_s: float) -> float:
        """Return the expected start time, given that later arrivals will enlarge the batch."""
        utilization = self._load.rows_per_s * self.latency.row_s
        return now_s + (self.get_start_time() - now_s) / (1.0 + utilization)

    def start_batch(self, now_s: float) -> Batch[R]:
        """Remove the next batch from the plan. Call `finish_batch` only if it has rows."""
        if self._gap_started_at_s is not None:
            gap_s = min(max(0.0, now_s - self._gap_started_at_s), self.margin_s / 2)
            self._gap_s += _GAP_GAIN * (gap_s - self._gap_s)
            self._gap_started_at_s = None
        expired = [] if self._is_plan_feasible(now_s) else self._rebuild_plan(now_s)
        entries: list[_Entry[R]] = []
        row_count = int(self._needs_probe)
        self._needs_probe = False
        if self._plan:
            first = self._plan.popleft()
            entries, row_count = first.entries, first.row_count
            self._queued_row_count -= row_count
        if row_count:
            self._running, self._running_row_count = entries, row_count
            self._started_at_s = now_s
            self._free_at_s = now_s + self.latency.predict_duration(row_count)
        return Batch([entry[0] for entry in entries], row_count, expired)

    def finish_batch(self, duration_s: float, now_s: float) -> None:
        """Record that the running batch has completed after `duration_s` on the device."""
        self.latency.record_batch(self._running_row_count, duration_s, now_s)
        self._running = None
        self._free_at_s = now_s
        if self._plan and self.get_start_time() <= now_s:
            self._gap_started_at_s = self._started_at_s + duration_s

    def record_lateness(self, lateness_s: float, now_s: float) -> None:
        """Report that the caller ran `lateness_s` later than it asked to. The margin adapts."""
        self._mean_lateness_s += _LATENESS_GAIN * (min(lateness_s, 0.01) - self._mean_lateness_s)
        if lateness_s > self._get_peak_lateness(now_s):
            self._lateness_s, self._lateness_at_s = min(lateness_s, self._deadline_s / 3), now_s

    def stop_waiting(self) -> None:
        """Start every remaining batch as early as possible, for a shutdown."""
        self._is_flushing = True
        self.is_lazy = False

    def count_backlog(self) -> list[int]:
        """Return the rows per task that are admitted and not yet finished."""
        backlog = [0] * len(self._credits)
        for entries in (self._running or (), *(batch.entries for batch in self._plan)):
            for entry in entries:
                backlog[entry[1]] += entry[2]
        return backlog

    def _get_peak_lateness(self, now_s: float) -> float:
        return self._lateness_s * math.exp2(
            min(0.0, self._lateness_at_s - now_s) / _LATENESS_HALF_LIFE_S
        )

    def _update_policy(self, now_s: float) -> None:
        settings, overhead_s, row_s = self._settings, self.latency.overhead_s, self.latency.row_s
        lateness_s = self._get_peak_lateness(now_s)
        margin_s = max(settings.safety_margin_ms / 1000, 1.5 * lateness_s)
        self.margin_s = min(margin_s, self._deadline_s / 3)
        window_s = self._deadline_s - self.margin_s

        # At capacity, one batch fills while the previous one runs, so each takes half the window.
        rows_at_capacity = min(max(1.0, (window_s / 2 - overhead_s) / row_s), self._batch_rows_max)
        capacity_rows_per_s = rows_at_capacity / (overhead_s + rows_at_capacity * row_s)
        self._load.update(capacity_rows_per_s, now_s)
        rate = self._load.rows_per_s
        # Waiting uses up room that a burst might need, so refusals make batches start earlier.
        burst_fraction = min(1.0, self._load.refused_fraction / settings.lazy_refusal_fraction_max)
        self._headroom_s = settings.headroom_ms / 1000 + lateness_s + burst_fraction * window_s

        # A client that waits for each reply never overlaps requests, and gains nothing by a delay.
        is_busy = (
            rate * (overhead_s + row_s) >= _BUSY_UTILIZATION
            and now_s - self._overlapped_at_s < window_s
        )
        self.is_lazy = (
            settings.batching == "lazy"
            and not self._is_flushing
            and overhead_s >= _LAZY_OVERHEAD_MIN_S
            and (is_busy or self._mean_lateness_s > _CONTENDED_LATENESS_S)
        )
        if not is_busy:
            self._headroom_s = max(self._headroom_s, (1 - _CONTENDED_WINDOW_FRACTION) * window_s)
        spare_fraction = 1.0 - rate * row_s
        sustaining_rows = rate * overhead_s / spare_fraction if spare_fraction > 0 else math.inf
        self._protected_max_s = _PROTECTION_FRACTION_MAX * window_s
        self._protected_s = min(overhead_s + sustaining_rows * row_s, self._protected_max_s)
        is_overloaded = rate > capacity_rows_per_s
        self._reserve_s = _PRIORITY_RESERVE_FRACTION * window_s if is_overloaded else 0.0

    def _is_plan_feasible(self, now_s: float) -> bool:
        finish_s = now_s - _MARGIN_FRACTIONS_SPENT[0] * self.margin_s
        for batch in self._plan:
            finish_s += self.latency.predict_duration(batch.row_count)
            if finish_s > batch.due_s:
                return False
        return True

    def _rebuild_plan(self, now_s: float) -> list[R]:
        """Split the queue again after a stall or a slowdown, and return the expired requests."""
        entries = [entry for batch in self._plan for entry in batch.entries]
        for margin_fraction in _MARGIN_FRACTIONS_SPENT:
            self._plan, expired = self._split_queue(entries, margin_fraction, now_s)
            if not expired:
                break
        self._queued_row_count = sum(batch.row_count for batch in self._plan)
        return expired

    def _split_queue(
        self, entries: list[_Entry[R]], margin_fraction: float, now_s: float
    ) -> tuple[deque[_PlannedBatch[R]], list[R]]:
        plan: deque[_PlannedBatch[R]] = deque()
        expired = []
        finish_s, batch_limit_s = now_s, -math.inf
        for entry in entries:
            request, _, row_count, due_s, deadline_s = entry
            limit_s = due_s + margin_fraction * (deadline_s - due_s)
            rows_s = row_count * self.latency.row_s
            if (
                finish_s + rows_s <= min(limit_s, batch_limit_s)
                and plan[-1].row_count + row_count <= self._batch_rows_max
            ):
                plan[-1].entries.append(entry)
                plan[-1].row_count += row_count
                plan[-1].due_s = min(plan[-1].due_s, due_s)
                finish_s, batch_limit_s = finish_s + rows_s, min(limit_s, batch_limit_s)
            elif finish_s + self.latency.overhead_s + rows_s <= limit_s:
                plan.append(_PlannedBatch(entry))
                finish_s, batch_limit_s = finish_s + self.latency.overhead_s + rows_s, limit_s
            else:
                expired.append(request)
        return plan, expired
