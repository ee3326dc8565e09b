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
from typing import Generic, Literal, NamedTuple

from mirabel.scheduling.client_delay import ClientDelayEstimator
from mirabel.scheduling.fairness import TaskLoad
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.margins import MarginEstimator, Margins
from mirabel.scheduling.plan import Entry, Plan, PlannedBatch, R, is_plan_feasible, rebuild_plan
from mirabel.scheduling.settings import ServingSettings

Refusal = Literal["deadline", "overload", "fair_share"]

_PROBE_INTERVAL_S = 0.25
_GAP_GAIN = 0.1
# A plan of this many batches shows a burst before the estimate of the rate does.
_BURST_BATCH_COUNT = 3
# An inferred delay takes at most this fraction of a request's slack, so an idle box admits it.
_CLIENT_DELAY_SLACK_FRACTION = 0.75


class Batch(NamedTuple, Generic[R]):
    """The rows to run now. A batch with rows and no requests is a probe of the device's speed."""

    requests: list[R]
    row_count: int
    expired: list[R]  # admitted earlier, and no longer answerable by their deadlines


class BatchScheduler(Generic[R]):
    """`R` is the caller's request type, which the scheduler never inspects."""

    def __init__(
        self, settings: ServingSettings, deadline_s: float, task_count: int, latency: LatencyModel
    ) -> None:
        self.latency = latency
        self._deadline_s = deadline_s
        self._batch_rows_max = settings.batch_rows_max
        self._load = TaskLoad(task_count)
        self._estimator = MarginEstimator(settings, deadline_s, latency)
        self._client_delay = ClientDelayEstimator(deadline_s) if settings.shared_host else None
        self._plan: Plan[R] = deque()
        self._queued_row_count = 0
        self._running: list[Entry[R]] | None = None
        self._running_row_count = 0
        self._free_at_s = self._started_at_s = self._overlapped_at_s = -math.inf
        # The time for which the device idles between two batches although one is due.
        self._gap_s = 0.0
        self._gap_started_at_s: float | None = None
        self._needs_probe = False
        self._set_margins(Margins())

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
        load, plan = self._load, self._plan
        if now_s >= load.update_at_s:
            self._set_margins(self._estimator.update_margins(load, self._overlapped_at_s, now_s))
        load.row_counts[task_index] += row_count
        delay_s = self._client_delay.estimate_delay(arrival_s) if self._client_delay else 0.0
        if load.is_thinning and not load.take_credit(task_index, row_count):
            return "fair_share"

        if timeout_s is None or timeout_s >= self._deadline_s:
            deadline_s = arrival_s + self._deadline_s
            due_s = deadline_s - self.margin_s
        else:
            deadline_s = arrival_s + timeout_s
            due_s = deadline_s - min(self.margin_s, timeout_s / 2)
        if delay_s:
            slack_s = max(0.0, due_s - now_s - self.latency.predict_duration(row_count))
            due_s -= min(delay_s, _CLIENT_DELAY_SLACK_FRACTION * slack_s)
        entry = (request, task_index, row_count, due_s, deadline_s)

        plan_end_s = self._free_at_s if self._free_at_s > now_s else now_s
        if plan:
            self._overlapped_at_s = now_s
            last, row_s = plan[-1], self.latency.row_s
            plan_end_s += len(plan) * (self.latency.overhead_s + self._gap_s)
            plan_end_s += self._queued_row_count * row_s
            finish_s = plan_end_s + row_count * row_s
            if self._reserve_s and not load.has_priority[task_index]:
                finish_s += self._reserve_s
            if (
                finish_s <= due_s
                and finish_s <= last.due_s
                and last.row_count + row_count <= self._batch_rows_max
            ):
                last.add_entry(entry)
                self._queued_row_count += row_count
                return None
        elif self._running is not None:
            self._overlapped_at_s = now_s
        return self._open_batch(entry, arrival_s, plan_end_s, now_s)

    def can_pause(self, duration_s: float, now_s: float) -> bool:
        """Return whether every admitted request is on time if the caller is busy for that long."""
        resume_s = now_s + duration_s
        return all(resume_s <= entry[3] for entry in self._running or ()) and is_plan_feasible(
            self._plan, self.latency, self.margin_s, max(resume_s, self._free_at_s)
        )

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
            mean_gap_s = self._gap_s + _GAP_GAIN * (gap_s - self._gap_s)
            # A short gap is expected after every batch at once. A long one may be a single stall.
            self._gap_s = max(mean_gap_s, min(gap_s, self.latency.overhead_s))
            self._gap_started_at_s = None
        latency = self.latency
        expired: list[R] = []
        if not is_plan_feasible(self._plan, latency, self.margin_s, now_s):
            self._plan, expired = rebuild_plan(self._plan, latency, self._batch_rows_max, now_s)
            self._queued_row_count = sum(batch.row_count for batch in self._plan)
        if self._plan:
            first = self._plan.popleft()
            entries, row_count = first.entries, first.row_count
            self._queued_row_count -= row_count
        else:
            entries, row_count = [], int(self._needs_probe)
        self._needs_probe = False
        if row_count:
            self._running, self._running_row_count = entries, row_count
            self._started_at_s = now_s
            self._free_at_s = now_s + latency.overhead_s + latency.row_s * row_count
        return Batch([entry[0] for entry in entries], row_count, expired)

    def finish_batch(self, duration_s: float, now_s: float) -> None:
        """Record that the running batch has completed after `duration_s` on the device."""
        self.latency.record_batch(self._running_row_count, duration_s, now_s)
        self._running = None
        self._free_at_s = now_s
        if self._plan and self.get_start_time() <= now_s:
            self._gap_started_at_s = self._started_at_s + duration_s

    def record_lateness(self, lateness_s: float) -> None:
        """Report that the caller ran `lateness_s` later than it asked to. The margins adapt."""
        self._estimator.record_lateness(lateness_s)

    def stop_waiting(self) -> None:
        """Start every remaining batch as early as possible, for a shutdown."""
        self._estimator.may_wait = self.is_lazy = False

    def count_backlog(self) -> list[int]:
        """Return the rows per task that are admitted and not yet finished."""
        backlog = [0] * len(self._load.row_counts)
        for entries in (self._running or (), *(batch.entries for batch in self._plan)):
            for entry in entries:
                backlog[entry[1]] += entry[2]
        return backlog

    def _set_margins(self, margins: Margins) -> None:
        (
            self.is_lazy,
            self.is_contended,
            self.margin_s,
            self._headroom_s,
            self._protected_s,
            self._protected_max_s,
            self._reserve_s,
        ) = margins

    def _open_batch(
        self, entry: Entry[R], arrival_s: float, plan_end_s: float, now_s: float
    ) -> Refusal | None:
        _, task_index, row_count, due_s, deadline_s = entry
        plan, latency = self._plan, self.latency
        is_idle = not plan and self._running is None
        finish_s = plan_end_s + latency.overhead_s + row_count * latency.row_s
        if finish_s > due_s or row_count > self._batch_rows_max:
            # Without batches there are no measurements, so a pessimistic estimate would persist.
            if is_idle and now_s > latency.measured_at_s + _PROBE_INTERVAL_S:
                self._needs_probe = latency.slowdown > 1.01
            if plan and deadline_s == arrival_s + self._deadline_s:
                self._load.refused_row_count += row_count
            return "deadline"
        is_burst = len(plan) >= _BURST_BATCH_COUNT
        if not is_idle and not self._load.is_exempt(task_index, is_burst):
            # A batch that opens with little room stays small, and its overhead leaves even less
            # room for the next. Refusing now keeps batches large enough to sustain the load.
            room_s = arrival_s + self._deadline_s - self.margin_s - plan_end_s
            if room_s < (self._protected_max_s if is_burst else self._protected_s):
                self._load.refused_row_count += row_count
                return "overload"
        plan.append(PlannedBatch(entry))
        self._queued_row_count += row_count
        return None
