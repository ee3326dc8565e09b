"""Admission and batching for one device. docs/scheduling.md states the principles.

The core has no socket, clock or device: time is passed in, and effects are returned. The server,
the simulator and the tests all run this loop around it:

    wait = plan_wait(now_s, ...), sleep as it says, and record_wake(now_s)
    finish_batch(duration_s, now_s), if the running batch has completed and been answered
    submit(...), for each request that has arrived
    batch = start_batch(now_s): fail batch.expired, and run the batch if it has rows
"""

import math
from collections import deque
from collections.abc import Sequence
from typing import Generic, Literal, NamedTuple

from mirabel.scheduling.host import HostModel
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.load import Load
from mirabel.scheduling.plan import Entry, PlannedBatch, R, repair_plan
from mirabel.scheduling.refusal_budget import RefusalBudget
from mirabel.scheduling.settings import ServingSettings

Refusal = Literal["stale", "deadline", "overload", "training"]

_UPDATE_INTERVAL_S = 0.25
_PROBE_INTERVAL_S = 0.1
# A request of the task with the largest backlog must leave the time for this part of the backlog.
_BACKLOG_SLACK_FRACTION = 0.25
# In an overload it must leave this part of its time, so that batches stay large.
_OVERLOAD_SLACK_FRACTION = 0.4
_OVERLOAD_UTILIZATION = 0.9  # of the device, by the offered rows without any overhead
# A longer batch gains little, and in an overload would leave its first request no slack.
_BATCH_OVERHEADS_MAX = 15
_BURST_BATCH_COUNT = 3  # so many planned batches show an overload before the rate does
# A box is busy once batches of one row would occupy this fraction of the device.
_BUSY_UTILIZATION = 0.5
# With less overhead per batch than this or than a row takes, waiting saves too little.
_WAITING_OVERHEAD_MIN_S = 0.0005
# A batch that waits leaves this fraction of the deadline free for a burst of arrivals.
_HEADROOM_FRACTION = 0.1
# A wait costs the rows of its own duration, and as many again through the small batches after it.
_LEAD_FACTOR = 2.0
_BATCH_INTERVAL_FACTOR_MAX = 3.0  # of the target latency; without one, the headroom is the limit
# Input is refused undecoded at the second fraction of the deadline. A saturated loop uses the
# first, which keeps the backlog in its sockets short.
_STALE_FRACTION_MIN, _STALE_FRACTION_MAX = 0.3, 0.75
_READ_INTERVAL_FRACTION = 0.6  # of the shortest recent timeout
_TIMEOUT_GAIN = 0.2  # with which each update forgets that timeout


class Wait(NamedTuple):
    until_s: float
    defers_input: bool  # arrivals do not end the wait, and are read after it


class Batch(NamedTuple, Generic[R]):
    """The rows to run now. A batch with rows and no requests is a probe of the device's speed."""

    requests: list[R]
    row_count: int
    expired: list[R]  # admitted earlier, and no longer answerable by their deadlines


class ServingCore(Generic[R]):
    """`R` is the caller's request type, which the core never inspects."""

    def __init__(self, settings: ServingSettings, deadline_s: float, latency: LatencyModel) -> None:
        self.latency = latency
        self.load = Load()
        self.budget = RefusalBudget(settings)
        self._target_s = (settings.target_latency_ms or 0.0) / 1000
        # Half of the time after the target is margin, so a lower target shortens the tail too.
        margin_s = (deadline_s - self._target_s) / 2 if self._target_s else 0.0
        margin_s = max(margin_s, settings.safety_margin_ms / 1000)
        self.host = HostModel(margin_s, deadline_s, bool(self._target_s))
        self.is_lazy = False
        self.is_saturated = False  # the caller sets this while its loop never sleeps
        has_overhead = latency.calibrated_overhead_s >= max(_WAITING_OVERHEAD_MIN_S, latency.row_s)
        self._may_wait = settings.batching == "lazy" and (bool(self._target_s) or has_overhead)
        self._deadline_s = self._timeout_min_s = deadline_s
        self._batch_interval_max_s = (
            _BATCH_INTERVAL_FACTOR_MAX * self._target_s or _HEADROOM_FRACTION * deadline_s
        )
        self._batch_rows_max = settings.batch_rows_max

        self._plan: deque[PlannedBatch[R]] = deque()
        self._running: PlannedBatch[R] | None = None
        self._queued_row_count = 0
        # How far greedy batching could be ahead. Refusals count as extra until it is used up.
        self._lead_s = 0.0
        self._needs_probe = self._is_overloaded = self._is_deferring = False
        self._overlapped_at_s = self._updated_at_s = self._labelled_at_s = -math.inf
        # The last batch: its start, its predicted or actual end, and the stalls that it has met.
        self._started_at_s = self._free_at_s = -math.inf
        self._stalled_s = 0.0
        self._ready_at_s = -math.inf  # when the oldest waiting batch was opened
        self._resume_at_s = -math.inf  # no batch starts before this, to spare a contended CPU
        # As planned by the last wait: when the loop runs again, and when it reads input.
        self._wake_at_s = self._read_at_s = math.inf

    def submit(
        self,
        request: R,
        task_indices: tuple[int, ...],
        row_count: int,
        arrival_s: float,
        deadline_s: float,
        now_s: float,
    ) -> Refusal | None:
        """Add `request` to the plan, or return why not. Its tasks share one backbone pass."""
        host = self.host
        if (
            now_s - self._read_at_s > host.delay_min_s
            or now_s - self._updated_at_s >= _UPDATE_INTERVAL_S
        ):
            self._observe_arrival(arrival_s, now_s)
        self.load.offered_counts[task_indices] += row_count
        if self.budget.reserved_fraction and self.budget.reserve_rows(task_indices, row_count):
            return "training"
        timeout_s = deadline_s - arrival_s
        if timeout_s < self._timeout_min_s:
            self._timeout_min_s = timeout_s
        due_s = host.compute_due_time(deadline_s, timeout_s, now_s)

        plan, overhead_s, row_s = self._plan, self.latency.overhead_s, self.latency.row_s
        finish_s = max(self._free_at_s, self._resume_at_s, now_s)
        finish_s += len(plan) * overhead_s + (self._queued_row_count + row_count) * row_s
        last = plan[-1] if plan else None
        if last or self._running:
            self._overlapped_at_s = now_s
        if last and (
            finish_s > last.due_s
            or last.row_count + row_count > self._batch_rows_max
            or (self._is_overloaded and last.row_count * row_s > _BATCH_OVERHEADS_MAX * overhead_s)
        ):
            last = None
        if last is None:
            finish_s += overhead_s
            if self._lacks_room(arrival_s, due_s, now_s):
                return self._refuse_rows("overload", row_count, now_s)
        if host.is_stopping:
            batch_s = self.latency.predict_duration(row_count + (last.row_count if last else 0))
            due_s = host.compute_due_time(deadline_s, timeout_s, now_s, finish_s - batch_s)
        if finish_s > due_s or row_count > self._batch_rows_max:
            return self._refuse_rows("deadline", row_count, now_s)
        backlogs = self.load.backlogs
        if backlog := backlogs[task_indices]:
            slack_s = _BACKLOG_SLACK_FRACTION * sum(backlogs.values()) * row_s
            if self._is_overloaded or (last is None and len(plan) >= _BURST_BATCH_COUNT):
                slack_s = _OVERLOAD_SLACK_FRACTION * (due_s - arrival_s)
            if finish_s + slack_s * backlog / max(backlogs.values()) > due_s:
                return self._refuse_rows("overload", row_count, now_s)

        entry = Entry(request, task_indices, row_count, deadline_s, timeout_s)
        if last is None:
            if not plan:
                self._ready_at_s = now_s
            plan.append(PlannedBatch([entry], row_count, due_s))
        else:
            last.entries.append(entry)
            last.row_count += row_count
            if due_s < last.due_s:
                last.due_s = due_s
        self._queued_row_count += row_count
        backlogs[task_indices] = backlog + row_count
        return None

    def check_arrival(
        self, task_indices: tuple[int, ...], arrival_s: float, now_s: float
    ) -> Refusal | None:
        """Refuse one row before it is decoded, if its arrival time alone rules it out."""
        age_s, timeout_s = now_s - arrival_s, self._deadline_s
        if age_s < _STALE_FRACTION_MIN * timeout_s and self._resume_at_s <= self._free_at_s:
            return None
        self._observe_arrival(arrival_s, now_s)
        due_s = self.host.compute_due_time(arrival_s + timeout_s, timeout_s, now_s)
        reason: Refusal | None = None
        if now_s > due_s or age_s > timeout_s * (
            _STALE_FRACTION_MIN if self.is_saturated else _STALE_FRACTION_MAX
        ):
            reason = "stale"
        elif not self._plan and self._lacks_room(arrival_s, due_s, now_s):
            reason = "overload"
            # `submit` does not see this request, so a pessimistic estimate needs a probe from here.
            if not self._running and now_s - self._resume_at_s > _PROBE_INTERVAL_S:
                self._needs_probe = True
        self.load.offered_counts[task_indices] += reason is not None
        return reason

    def reserve_time(
        self, row_count: int, arrival_s: float, deadline_s: float, duration_s: float, now_s: float
    ) -> bool:
        """Take `duration_s` from the device to prepare a request, unless someone would be late."""
        free_at_s = max(self._free_at_s, now_s) + duration_s
        finish_s = free_at_s + max(1, len(self._plan)) * self.latency.overhead_s
        finish_s += (self._queued_row_count + row_count) * self.latency.row_s
        due_s = self.host.compute_due_time(deadline_s, deadline_s - arrival_s, now_s)
        # An idle box leaves the decision to `submit`, which keeps its estimates current.
        if (self._plan or self._running) and (
            finish_s > due_s or (duration_s and self.get_slack(free_at_s) < 0)
        ):
            return False
        if self._running:
            self._free_at_s = free_at_s
        return True

    def plan_wait(self, now_s: float, completion_s: float, may_defer_input: bool = True) -> Wait:
        """`completion_s` is when the running batch completes, or infinity if that is unknown."""
        host = self.host
        if now_s - self._wake_at_s > host.delay_min_s:
            self.record_wake(now_s)  # the loop was stalled while it ran
        if self._running:
            host.is_asynchronous = completion_s < math.inf
        until_s = completion_s if self._running else self._get_start_time(now_s)
        if until_s == math.inf and not self._running and now_s < self._resume_at_s:
            until_s = self._resume_at_s
        is_saving_cpu = (self.is_lazy or host.is_contended) and not host.is_stopping
        defers_input = may_defer_input and is_saving_cpu and now_s < until_s < math.inf
        if defers_input:
            until_s = min(until_s, now_s + _READ_INTERVAL_FRACTION * self._timeout_min_s)
        elif host.is_stopping:
            # Only a pending timer shows when a stall began.
            until_s = min(until_s, now_s + host.guard_s / 2)
            if now_s - self._updated_at_s >= _UPDATE_INTERVAL_S:
                self._update_estimates(now_s)
        self._wake_at_s = until_s if until_s > now_s else now_s
        self._read_at_s, self._is_deferring = until_s if defers_input else now_s, defers_input
        return Wait(until_s, defers_input)

    def record_wake(self, now_s: float) -> None:
        delay_s, self._wake_at_s = now_s - self._wake_at_s, now_s
        if self._is_deferring and delay_s > 0:
            self.host.record_lateness(delay_s)
        if delay_s > self.host.delay_min_s:
            self.record_delay(delay_s, now_s)
            if self._running and not self.host.is_asynchronous:
                self._stalled_s += delay_s
                self._free_at_s += delay_s

    def start_batch(self, now_s: float) -> Batch[R] | None:
        """Remove the next batch from the plan if it is due. Finish it only if it has rows."""
        latency = self.latency
        # Waiting for less than the overhead of a batch is not worth a wake-up.
        if self._running or self._get_start_time(now_s) > now_s + latency.overhead_s:
            return None
        if now_s - self._wake_at_s > self.host.delay_min_s:
            self.record_wake(now_s)  # the loop was stalled while it ran
        expired: list[Entry[R]] = []
        waited_s = now_s - max(self._ready_at_s, self._free_at_s)
        if self.is_lazy and waited_s > latency.overhead_s:
            self._lead_s = _LEAD_FACTOR * waited_s
        if self.get_slack(now_s) < -self.host.guard_s:
            self._plan, expired = repair_plan(
                self._plan, latency, self.host, self._batch_rows_max, now_s
            )
            self._queued_row_count -= self._remove_entries(expired, now_s)
        requests, row_count = [], int(self._needs_probe)
        if self._plan:
            self._running = first = self._plan.popleft()
            requests, row_count = [entry.request for entry in first.entries], first.row_count
            self._queued_row_count -= row_count
        elif row_count:
            self._running = PlannedBatch([], row_count, math.inf)
        self._needs_probe = False
        if row_count:
            idle_s = min(now_s - self._free_at_s, self._deadline_s)
            self.budget.idle_row_count += idle_s / latency.row_s
            self._started_at_s, self._stalled_s = now_s, 0.0
            if not self._plan:
                interval_s = min(self.host.get_batch_interval(), self._batch_interval_max_s)
                self._resume_at_s = now_s + interval_s
            self._free_at_s = now_s + latency.overhead_s + latency.row_s * row_count
        return Batch(requests, row_count, [entry.request for entry in expired])

    def finish_batch(self, duration_s: float, now_s: float) -> None:
        """Record that the running batch took `duration_s`, and was answered by `now_s`."""
        batch, self._running = self._running, None
        if batch is None:
            raise RuntimeError("finish_batch was called with no running batch")
        self.record_delay(now_s - self._free_at_s, now_s)
        self._wake_at_s = now_s  # a batch that ran on the caller's thread is not a stall
        self._remove_entries(batch.entries, now_s)
        # The usual wake-up latency is part of the service time. Anything longer is a stall.
        wake_s = now_s - self._started_at_s - duration_s
        wake_s = wake_s if 0 < wake_s < self.host.delay_min_s / 2 else 0.0
        if self._stalled_s < duration_s:
            duration_s -= self._stalled_s
        self.latency.record_batch(batch.row_count, duration_s, wake_s, self._deadline_s)
        self._free_at_s = now_s

    def record_delay(self, delay_s: float, now_s: float) -> None:
        """Widen the margin for a delay of `delay_s`, which has occurred or is expected."""
        if delay_s > self.host.delay_min_s:
            self.host.record_delay(delay_s, now_s)
            self.host.update_margin(self.latency.predict_duration(1), now_s)

    def record_labels(
        self, label_counts: Sequence[int], wrong_counts: Sequence[int], now_s: float
    ) -> None:
        """Report the cumulative counts per task, every few seconds."""
        elapsed_s, self._labelled_at_s = now_s - self._labelled_at_s, now_s
        self.budget.record_labels(
            label_counts, wrong_counts, self.load.compute_task_rates(), elapsed_s
        )

    def get_slack(self, now_s: float) -> float:
        """Return how long the caller may block before an admitted request enters its margin."""
        slack_s = self._running.due_s - now_s if self._running else math.inf
        finish_s = now_s
        for batch in self._plan:
            finish_s += self.latency.overhead_s + self.latency.row_s * batch.row_count
            slack_s = min(slack_s, batch.due_s - finish_s)
        return slack_s

    def stop_waiting(self) -> None:
        """Start every remaining batch as early as possible, for a shutdown."""
        self._may_wait = self.is_lazy = False

    def _observe_arrival(self, arrival_s: float, now_s: float) -> None:
        self.record_delay(now_s - max(arrival_s, self._read_at_s), now_s)
        if now_s - self._updated_at_s >= _UPDATE_INTERVAL_S:
            self._update_estimates(now_s)

    def _lacks_room(self, arrival_s: float, due_s: float, now_s: float) -> bool:
        """Return whether a paced batch that opens now could not hold the later arrivals."""
        if self._resume_at_s <= self._free_at_s:
            return False
        start_s = max(self._resume_at_s, now_s)
        row_count = 1 + (start_s - arrival_s) * self.load.rows_per_s
        return start_s + self.latency.predict_duration(row_count) > due_s

    def _get_start_time(self, now_s: float) -> float:
        """Return when to start the first batch, which the expected arrivals will enlarge."""
        plan = self._plan
        if not plan:
            return now_s if self._needs_probe else math.inf
        first = plan[0]
        earliest_s = max(now_s, self._resume_at_s)
        is_waiting = self.is_lazy and not self.host.is_stopping
        if not is_waiting or len(plan) > 1 or first.row_count == self._batch_rows_max:
            return earliest_s
        headroom_s = _HEADROOM_FRACTION * self._deadline_s
        finish_s = first.due_s - headroom_s
        if self._target_s:
            finish_s = min(
                finish_s, first.entries[0].deadline_s - self._deadline_s + self._target_s
            )
        slack_s = finish_s - now_s - self.latency.predict_duration(first.row_count)
        return max(earliest_s, now_s + slack_s / (1.0 + self.load.rows_per_s * self.latency.row_s))

    def _remove_entries(self, entries: list[Entry[R]], now_s: float) -> int:
        """Return their row count. A miss shows that the delays added up to more than the margin."""
        row_count, deadline_s = 0, math.inf
        for entry in entries:
            self.load.backlogs[entry.task_indices] -= entry.row_count
            row_count += entry.row_count
            if entry.deadline_s < deadline_s:
                deadline_s = entry.deadline_s
        if now_s > deadline_s:
            host = self.host
            self.record_delay(min(now_s - deadline_s, host.guard_s) + host.margin_s, now_s)
        return row_count

    def _refuse_rows(self, reason: Refusal, row_count: int, now_s: float) -> Refusal:
        if not self._plan and not self._running:
            # Without batches there are no measurements, so a pessimistic estimate would persist.
            self._needs_probe = now_s - self._free_at_s > _PROBE_INTERVAL_S
        elif self._lead_s > 0:
            rows_s = min(self._lead_s, row_count * self.latency.row_s)
            self._lead_s -= rows_s
            self.budget.extra_row_count += rows_s / self.latency.row_s
        return reason

    def _update_estimates(self, now_s: float) -> None:
        elapsed_s, self._updated_at_s = now_s - self._updated_at_s, now_s
        self.budget.update_queue(self.load.update_rates(elapsed_s), self.load.rows_per_s)
        row_duration_s = self.latency.predict_duration(1)
        self.host.update_margin(row_duration_s, now_s)
        self._is_overloaded = self.load.rows_per_s * self.latency.row_s > _OVERLOAD_UTILIZATION
        self._timeout_min_s += _TIMEOUT_GAIN * (self._deadline_s - self._timeout_min_s)
        # A client that waits for each reply never overlaps requests, and gains nothing by a delay.
        is_busy = (
            self.load.rows_per_s * row_duration_s >= _BUSY_UTILIZATION
            and now_s - self._overlapped_at_s < self._deadline_s
        )
        is_useful = bool(self._target_s) or (is_busy and self.budget.may_wait)
        self.is_lazy = self._may_wait and is_useful
