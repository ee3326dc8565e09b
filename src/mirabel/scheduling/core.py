"""Admission and batching for one device. README.md states the principles.

The core has no socket, clock or device: time is passed in, and effects are returned. The server,
the simulator and the tests all run this loop around it:

    plan_wait(now_s, ...), sleep as it says, and record_wake(now_s)
    finish_batch(duration_s, now_s), if the running batch has completed and been answered
    submit(...), for each request that has arrived
    start_batch(now_s), run the batch that it returns, and fail the requests in `expired`

With several workers, the caller starts every batch that it can, and names each that it finishes.

A device that works by itself is replayed: it runs in the time of the receive timestamps, so it
needs no wake-up to start a batch. Before each `submit`, the caller then also finishes and starts
the batches that were due by that arrival, with `start_batch(now_s, arrival_s)`. It may skip that
for an arrival before `idle_until_s`. `ReplayCore` has shortcuts for that loop.
"""

import copy
import math
from collections.abc import Callable
from typing import Generic, Literal

from mirabel.scheduling.arrivals import Arrivals, get_route
from mirabel.scheduling.host import HostModel
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.parallel_plan import ParallelPlan
from mirabel.scheduling.plan import OVERHEAD_MIN_S, Batch, Entry, Plan, R
from mirabel.scheduling.priorities import Priorities
from mirabel.scheduling.refusal_budget import RefusalBudget
from mirabel.scheduling.settings import DEFAULT_PRIORITY, ServingSettings

Refusal = Literal["stale", "deadline", "overload", "training"]

_UPDATE_INTERVAL_S = 0.2
# A box that delays its reads waits for up to this long, unless it refuses a request or is offered
# so many rows more than this factor times its recent rate.
_STEADY_UPDATE_INTERVAL_S, _STEADY_ROW_COUNT, _STEADY_FACTOR = 1.0, 12, 1.2
_PROBE_INTERVAL_S = 0.1
ROUNDING_S = 1e-6  # exceeds the rounding errors of `idle_until_s`
# A request of a heavy route must leave this part of its wait as slack. In an overload it leaves
# the second, so that batches stay large and other routes find room.
SLACK_FRACTION, OVERLOAD_SLACK_FRACTION = 0.25, 0.7
# Busy workers and the event loop slow each other, by up to half from one batch to the next. With
# several workers, every request leaves this much more of its wait, also when it is overtaken.
_WORKER_SLACK_FRACTION = 0.5
# Without a replay, delays add up. Every route leaves a guard for up to so many batches in line.
_GUARDED_BATCH_COUNT = 2
# Other requests stay on time if decoding takes twice its prediction. The margin covers this much.
_EXPENSIVE_DECODE_S = 0.02
_OVERLOAD_UTILIZATION = 0.9
# Whatever the higher priorities need, a batch may take so many times its overhead, and a request
# leaves at most this part of its time for their bursts. Both keep the device near its peak rate.
_BATCH_OVERHEADS_MIN, _BURST_FRACTION_MAX = 4.1, 0.45
# The expected work of higher priorities counts twice, since a busy device delays them too.
_HIGHER_WORK_FACTOR = 2.0
# They need not overtake for the time by which their timeout exceeds this part of a request's.
_OVERTAKING_FRACTION = 0.75
_BLOCKING_FRACTION = 0.4  # of their timeout
# Their overload excludes lower priorities only while its admitted part has this much of the device.
_HIGHER_LOAD_MIN = 0.3
# Above this, a second model's overhead takes too much of the time that is left for training.
_TWO_MODEL_UTILIZATION_MAX = 0.82
# A box is busy once batches of one row would occupy this fraction of the device.
_BUSY_UTILIZATION = 0.5
# A batch that waits leaves this fraction of the deadline free for a burst of arrivals.
_HEADROOM_FRACTION = 0.15
# A wait costs the rows of its own duration, and as many again through the small batches after it.
_LEAD_FACTOR = 2.0
# Input is refused undecoded at the second fraction of the deadline. A saturated loop uses the
# first, which keeps the backlog in its sockets short.
SATURATED_FRACTION, _STALE_FRACTION = 0.3, 0.75
# A batch on the caller's thread can take a quarter of the deadline, so before one, a request that
# is still being decoded is refused at this fraction.
_DECODING_FRACTION = 0.6
# A backlog of input gets one time slice before each batch. While the plan has the slack for more,
# it gets up to this fraction of the deadline.
_INPUT_SLICE_S, _INPUT_FRACTION = 0.005, 0.2
_READ_INTERVAL_FRACTION = 0.6  # of the shortest recent timeout
# A box with a latency target reads its first request at once for this long after a short timeout.
_TIMEOUT_MEMORY_S = 60.0
_DELAYED_READ_RATE_MIN = 2.0  # rows per second; a box with fewer gains nothing by a delay
# A full box sheds at a wait this much longer. With 1.0, real-time servers left normal threads under
# 5% of a core, for which the kernel stops them for 50 ms: journal/thousand-boxes.md.
_BUSY_CROWDING_FRACTION = 0.3
# The shortest timeout is kept for this long. Then each update forgets it with this gain.
_TIMEOUT_HOLD_S, _TIMEOUT_GAIN = 1.0, 0.2
# No box keeps a shorter timeout, so its reads are timed, and its refusals counted, as for this one.
TIMEOUT_MIN_S = 0.01


def _has_overhead(latency: LatencyModel) -> bool:
    return latency.calibrated_overhead_s >= max(OVERHEAD_MIN_S, latency.row_s)


class ServingCore(Generic[R]):
    """`R` is the caller's request type, which the core never inspects."""

    def __init__(
        self,
        settings: ServingSettings,
        deadline_s: float,
        latency: LatencyModel,
        measure_queue_wait: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self.latency = latency
        self.has_drift = False  # the caller sets this while the box has a drift to learn
        self.is_saturated = False  # the caller sets this while input waits for its loop
        self.has_backlog: Callable[[], bool] = lambda: False  # of input that will delay batches
        self.is_replaying = False  # the caller sets this while batches need little CPU time
        self.stable_cameras: tuple[int, ...] = ()  # those that a second model answers
        self.reserves_second_pass = False  # otherwise that model runs only in spare time
        self.is_lazy = False
        self.has_target = settings.target_latency_ms is not None
        self.idle_until_s = -math.inf  # no batch of a replay starts before this
        # With a target and an empty plan, the first input may stay unread for this long, so that
        # one wake-up reads and answers a whole batch. Call `record_delayed_read` after that.
        self.read_delay_s = 0.0
        # Until this age, `check_arrival` and `check_overload` accept every request.
        self.unchecked_age_s = 0.0
        # Admitted, and too late even for an idle device at full speed. The caller removes them.
        self.expired: list[R] = []
        self._target_s = (settings.target_latency_ms or 0.0) / 1000
        # Half of the time after the target is margin, so a lower target shortens the tail too.
        margin_s = (deadline_s - self._target_s) / 2 if self._target_s else 0.0
        margin_s = max(margin_s, settings.safety_margin_ms / 1000)
        self.host = HostModel(margin_s, deadline_s, bool(self._target_s), measure_queue_wait)
        self._arrivals = Arrivals(deadline_s)
        self._budget = RefusalBudget(settings)
        self._may_wait = settings.batching == "lazy"
        self._priorities = Priorities(settings.tasks.values(), deadline_s, self._arrivals)
        self._deadline_s = deadline_s
        self._timeout_min_s = self._default_timeout_s = self._priorities.get_configured_timeout()
        self._timeout_min_at_s = -math.inf
        self._has_overhead = _has_overhead(latency)

        self._running: list[Batch[R]] = []
        self._is_parallel = latency.worker_count > 1
        self._plan = self._create_plan(latency, settings.batch_rows_max)
        # How far greedy batching could be ahead. Refusals count as extra until it is used up.
        self._lead_s = 0.0
        self._idle_read_delay_s = 0.0
        self._early_s = 0.0  # with a target: how long before its deadline a batch should end
        self.utilization = 0.0  # by the offered work, without the overhead of batches
        self._is_overloaded = self._needs_probe = self._is_shedding = False
        self._has_refused = False  # since the last update
        # Those that were refused since a batch last ended, with the priority of that request.
        self._overloading_tasks: dict[tuple[int, ...], int] = {}
        self._overlapped_at_s = self._updated_at_s = self._short_timeout_at_s = -math.inf
        self._free_at_s = -math.inf  # the predicted or actual end of the batch that frees a worker
        self._offered_at_s = self._planned_at_s = -math.inf  # the last request; the plan's first
        self._reserved_until_s = -math.inf  # heavy routes are refused, so that training runs
        # As planned by the last wait: when the loop runs again, and when it reads input.
        self._wake_at_s = self._read_at_s = math.inf
        self._waiting_row_count_max = 0  # a row that joins a smaller batch leaves room in it
        self._last_stall_s = (math.inf, math.inf)  # its start and end
        self._is_timed = False  # its lateness shows how crowded a shared host is

    def submit(
        self,
        request: R,
        task_indices: tuple[int, ...],
        row_count: int,
        arrival_s: float,
        deadline_s: float,
        now_s: float,
        decode_s: float = 0.0,
        camera: int | None = None,
        priority: int = DEFAULT_PRIORITY,
        is_pipelined: bool = False,
    ) -> Refusal | None:
        """Add `request` to the plan, or return why not. Its tasks share one backbone pass.

        `decode_s` is the CPU time by which its decoding and its outputs will lengthen its batch.
        `camera` selects its model, and defaults to its route. A lower `priority` is more urgent.
        """
        host, arrivals, plan = self.host, self._arrivals, self._plan
        batches, priorities, margin_factor = plan.batches, self._priorities, 1.0
        if now_s - self._read_at_s > host.stall_min_s:
            self._record_stall(max(arrival_s, self._read_at_s), now_s)
        if (time_s := arrival_s if self.is_replaying else now_s) < self._offered_at_s:
            time_s = self._offered_at_s
        self._offered_at_s = time_s
        has_timeout = deadline_s != arrival_s + self._deadline_s
        if has_timeout or decode_s or row_count > 1:
            timeout_s = deadline_s - arrival_s
            if has_timeout:  # it meets the same stalls, but affords only this part of the margin
                margin_factor = math.sqrt(timeout_s / self._deadline_s)
            duration_s = self.latency.get_shortest_duration(row_count) + decode_s
            duration_s += margin_factor * host.margin_min_s
            if has_timeout:  # a refusal must be on time too
                self._record_timeout(max(timeout_s, TIMEOUT_MIN_S), now_s)
            if duration_s > timeout_s or row_count > plan.batch_rows_max:
                self._request_probe(time_s)
                return "deadline"  # no idle device could admit it, so no estimate counts it
        route, work_s = get_route(task_indices), self.latency.row_s * row_count
        if decode_s:
            arrivals.offered_decode_s += decode_s
            work_s = self.latency.predict_work(row_count, decode_s)
        arrivals.offered_row_count += row_count
        if has_priorities := priority != DEFAULT_PRIORITY or priorities.is_active:
            priorities.record_offer(priority, route, work_s, now_s)
        # With the margin for recurring waits, a short timeout could not wait for a read or a batch.
        margin_s = host.margin_min_s if has_timeout and host.wait_margin_s else host.margin_s
        if host.is_stopping:
            margin_s = host.compute_margin(deadline_s, now_s, self.is_replaying)
        if self._target_s and (delay_s := arrivals.estimate_client_delay(arrival_s)) > margin_s:
            margin_s = delay_s
        due_s, spare_s = deadline_s - margin_factor * margin_s, 0.0
        if decode_s > _EXPENSIVE_DECODE_S:
            spare_s, decode_s = decode_s, 2 * decode_s
            extra_s = self.latency.predict_work(0, spare_s)
            work_s, due_s = work_s + extra_s, due_s + extra_s
        if now_s > due_s:
            return self._refuse_rows("deadline", row_count, work_s, time_s)

        camera = route if camera is None else camera
        start_s = self._free_at_s if self._free_at_s > time_s else time_s
        second_pass_s = reserve_s = slack_fraction = 0.0
        has_higher, worker_fraction = False, _WORKER_SLACK_FRACTION * self._is_parallel
        if is_queued := batches or self._running:
            self._overlapped_at_s = time_s
            if not (self.is_replaying or self._is_parallel) and self.has_backlog():
                start_s += _INPUT_SLICE_S * len(batches)
            if self.reserves_second_pass and self.stable_cameras:
                second_pass_s = plan.predict_second_pass(camera, self.stable_cameras)
        batch, finish_s = plan.find_batch(row_count, start_s, work_s, second_pass_s)
        if waits_for_all := is_pipelined and self._is_parallel:
            finish_s = max(finish_s, plan.predict_end(start_s))
        entry = Entry(
            request, camera, row_count, decode_s, deadline_s, margin_factor, due_s, is_pipelined
        )
        entry.spare_s, entry.priority = spare_s, priority

        # A priority is judged by the load of its own and higher priorities.
        is_heavy, is_overloaded = arrivals.is_heavy(route), priority >= priorities.overloaded_from
        is_spared = has_priorities and self._is_overloaded and not is_overloaded
        if time_s < self._reserved_until_s and is_heavy and not is_spared:
            return "training"
        if is_queued:
            if is_heavy:
                slack_fraction = OVERLOAD_SLACK_FRACTION if is_overloaded else SLACK_FRACTION
            slack_fraction += worker_fraction
            if has_priorities and (higher_s := priorities.get_higher_timeout(priority)) < math.inf:
                # Without overhead, a device has time left until its utilization reaches 1.
                is_full = self._has_overhead or self.utilization > 1
                if is_full and priority > priorities.overloaded_from:
                    load = priorities.compute_higher_load(priority) / self.latency.worker_count
                    if load > _HIGHER_LOAD_MIN:
                        return self._refuse_rows("overload", row_count, work_s, time_s)
                has_higher = True
                timeout_s = deadline_s - arrival_s
                reserve_s = self._compute_reserve(
                    priority, finish_s - time_s, due_s - time_s, timeout_s, higher_s
                )
        # The latest end that leaves `slack_fraction` of the wait as slack.
        latest_s = (due_s + slack_fraction * (arrival_s + work_s)) / (1 + slack_fraction)
        slack_s = reserve_s + worker_fraction * (finish_s - time_s - work_s)
        if reserve_s and is_heavy:  # light routes must still find room before heavy ones
            slack_s += SLACK_FRACTION * (finish_s - arrival_s)
        if batches and not (self.is_replaying or self.has_backlog()):
            slack_s = max(slack_s, host.guard_s * min(len(batches), _GUARDED_BATCH_COUNT))
        if self._is_overloaded and self._has_overhead and is_queued:
            # The work that the batch lacks to be efficient. It must be able to gain that.
            lack_s = (_BATCH_OVERHEADS_MIN - 1) * self.latency.overhead_s
            lack_s -= self.latency.row_s * batch.row_count
            if is_overloaded:
                wait_s = finish_s - arrival_s - work_s
                growth_s = min(lack_s, OVERLOAD_SLACK_FRACTION * wait_s)
                latest_s = min(latest_s, due_s - growth_s)
            if has_timeout and reserve_s and lack_s > 0 and batch.entries and len(batches) == 1:
                slack_s /= 2  # or else higher priorities would run in small batches, alone
        fits = finish_s + slack_s <= due_s and finish_s <= latest_s

        has_overtaken = False
        if batches and (has_timeout or not fits) and not waits_for_all:
            orders: tuple[bool, ...] = ()  # the values of `is_by_priority` to try
            if has_priorities and priorities.has_lower_requests(priority, time_s):
                # A short timeout has a small margin, so the highest priority does not wait.
                goes_first = has_timeout and not has_higher
                orders = (True, False) if not fits else (True,) * goes_first
            elif finish_s > due_s and not (has_higher or is_heavy):
                is_blocked = any(other.decode_s > 2 * _EXPENSIVE_DECODE_S for other in batches)
                orders = (False,) * (has_timeout or is_blocked)
            cameras = self.stable_cameras if self.reserves_second_pass else ()
            has_overtaken = any(
                plan.try_overtake(
                    entry, start_s, cameras, reserve_s, is_by_priority, latest_s, worker_fraction
                )
                for is_by_priority in orders
            )
        if not (fits or has_overtaken):
            if finish_s > due_s:
                return self._refuse_rows("deadline", row_count, work_s, time_s)
            # Other requests for these tasks may be smaller, have more time or a higher priority.
            is_typical = is_overloaded or (row_count == 1 and not has_timeout)
            if is_queued and is_typical and not priorities.has_higher_requests(priority, route):
                self._overloading_tasks[task_indices] = priority
                self.unchecked_age_s = -math.inf
            return self._refuse_rows("overload", row_count, work_s, time_s)

        arrivals.admitted_s[route] += work_s
        arrivals.admitted_row_count += row_count
        if has_priorities and priorities.record_admission(
            priority, work_s, deadline_s - arrival_s, now_s
        ):
            self._limit_batches()
        if has_overtaken:
            self.idle_until_s = -math.inf
            return None
        if not batches:
            self._planned_at_s = time_s
        # A row that joins a waiting batch advances its start by no more than its own time.
        is_joining = due_s >= batch.due_s and not (decode_s or second_pass_s) and row_count == 1
        idle_until_s = self._free_at_s
        if is_joining and batch.row_count < self._waiting_row_count_max:
            idle_until_s = self.idle_until_s - work_s
        self.idle_until_s = idle_until_s if idle_until_s > self._free_at_s else self._free_at_s
        plan.add_entry(entry, batch, due_s, second_pass_s)
        return None

    def reserve_device(self, duration_s: float, now_s: float) -> None:
        """Plan a batch with `is_reservation` after the admitted requests, unless one is planned.

        A repair of the plan may drop it, so call this until `start_batch` returns it.
        """
        batches = self._plan.batches
        if any(batch.is_reservation for batch in batches):
            return
        if not batches:
            self._planned_at_s = now_s
        self._offered_at_s, self.idle_until_s = max(self._offered_at_s, now_s), -math.inf
        batches.append(Batch([], decode_s=duration_s, is_closed=True, is_reservation=True))

    def drain_workers(self, is_draining: bool) -> None:
        """Plan for, or no longer for, a moment in which no batch runs."""
        self._plan.is_draining = is_draining

    def try_replace_latency(self, latency: LatencyModel, now_s: float) -> bool:
        """Adopt the next model's `latency`, between two batches, if the plan stays on time."""
        expected = copy.copy(self.latency)
        slowdown = max(1.0, expected.row_s / expected.calibrated_row_s)
        expected.overhead_s = slowdown * latency.overhead_s
        expected.row_s = slowdown * latency.row_s
        expected.worker_count, row_count_max = latency.worker_count, self._plan.batch_rows_max
        trial, plan = (self._create_plan(item, row_count_max) for item in (expected, latency))
        trial.batches = plan.batches = self._plan.batches
        if trial.compute_slack(now_s) < 0:
            return False
        self.latency, self._plan, self._has_overhead = latency, plan, _has_overhead(latency)
        self.idle_until_s, self._is_parallel = -math.inf, latency.worker_count > 1
        return True

    def check_arrival(self, arrival_s: float, now_s: float) -> Refusal | None:
        """Refuse a request before it is decoded, if it has waited too long to be worth that."""
        fraction = SATURATED_FRACTION if self.is_saturated else _STALE_FRACTION
        is_stale = now_s - arrival_s > fraction * self._deadline_s
        if not (is_stale or (self._is_shedding and not self._plan.batches)):
            return None
        self._record_stall(max(arrival_s, self._read_at_s), now_s)
        self._arrivals.offered_row_count += 1
        return "stale" if is_stale else "overload"

    def check_overload(self, task_indices: tuple[int, ...]) -> Refusal | None:
        """In a backlog, repeat an `overload` refusal without the cost of decoding a request."""
        is_overloading = self._plan.batches and task_indices in self._overloading_tasks
        if not (is_overloading and self.has_backlog()):
            return None
        self._arrivals.offered_row_count += 1
        row_s, now_s = self.latency.row_s, self._offered_at_s
        if self._priorities.is_active:
            priority = self._overloading_tasks[task_indices]
            self._priorities.record_offer(priority, get_route(task_indices), row_s, now_s)
        return self._refuse_rows("overload", 1, row_s, now_s)

    def check_decoding(self, arrival_s: float, now_s: float) -> Refusal | None:
        """Refuse a request that is still being decoded, if a later refusal could be late."""
        fraction = _DECODING_FRACTION if self._plan.batches else _STALE_FRACTION
        if now_s - arrival_s <= fraction * self._deadline_s:
            return None
        self._arrivals.offered_row_count += 1
        return "stale"

    def can_postpone_batch(self, now_s: float) -> bool:
        """Return whether the caller may handle more of its backlog of input before `start_batch`.

        Each of those requests needs its reply in time too, even if that is a refusal.
        """
        if self.is_replaying or not self.has_backlog():
            return False
        if now_s - self._free_at_s > _INPUT_FRACTION * self._deadline_s:
            return False
        return self._plan.compute_slack(now_s) > _INPUT_SLICE_S * (len(self._plan.batches) + 2)

    def plan_wait(
        self, now_s: float, completion_s: float, may_defer_input: bool = True
    ) -> tuple[float, bool]:
        """Return when to wake up, and whether to leave input unread until then.

        `completion_s` is when the running batch completes, or infinity if that is unknown.
        """
        host = self.host
        self.record_wake(now_s)  # the loop may have been stalled while it ran
        batches, self.read_delay_s = self._plan.batches, 0.0
        if self._running and self._is_parallel:
            # A worker wakes the caller. The timer tells a stopped process from a slow worker.
            until_s = now_s + host.guard_s * (not self._has_free_worker(now_s))
            may_defer_input = False
        elif self._running:
            until_s = completion_s
        elif batches or self._needs_probe:
            until_s = self._get_start_time(now_s)
            if self.is_replaying and batches:
                until_s += self.latency.predict_duration(batches[0].row_count + 1)
        else:
            until_s = math.inf
            if may_defer_input and self.is_replaying and not host.has_recent_stop:
                self.read_delay_s = 0.0 if self._is_shedding else self._idle_read_delay_s
        if self.stable_cameras and batches and self._target_s and self.is_replaying:
            until_s = self._include_second_model(until_s)
        if self._is_shedding:
            until_s = min(until_s, now_s + self._target_s)
        is_saving_cpu = (self.is_lazy or host.is_contended) and not host.is_stopping
        if defers_input := may_defer_input and is_saving_cpu and now_s < until_s < math.inf:
            until_s = min(until_s, now_s + _READ_INTERVAL_FRACTION * self._timeout_min_s)
            if not self._target_s or host.has_recent_stop:
                # A stall that fits inside a sleep goes unseen, until one meets a completion.
                until_s = min(until_s, now_s + host.stall_min_s)
        elif host.is_stopping:
            # Only a pending timer shows when a stall began.
            until_s = min(until_s, now_s + host.guard_s / 2)
        self._wake_at_s = until_s if until_s > now_s else now_s
        self._read_at_s = until_s if defers_input else now_s
        self._is_timed = self._is_shedding or (defers_input and self._target_s > 0)
        return until_s, defers_input

    def record_delayed_read(self, read_at_s: float) -> None:
        """Record that input has arrived, and that the loop has then slept until `read_at_s`."""
        self._wake_at_s = self._read_at_s = read_at_s
        self._is_timed = True

    def record_wake(self, now_s: float) -> None:
        planned_s, self._wake_at_s, self.idle_until_s = self._wake_at_s, now_s, -math.inf
        if (delay_s := now_s - planned_s) > self.host.stall_min_s:
            self._record_stall(planned_s, now_s)
            for batch in self._running:
                batch.stalled_s += delay_s
        if self._is_timed:
            self._record_lateness(delay_s, now_s)
        if (elapsed_s := now_s - self._updated_at_s) >= _UPDATE_INTERVAL_S and (
            elapsed_s >= _STEADY_UPDATE_INTERVAL_S
            or self._arrivals.offered_row_count
            > _STEADY_ROW_COUNT + _STEADY_FACTOR * elapsed_s * self._arrivals.rows_per_s
            or self.host.has_recent_stop
            or self._has_refused
            or not self._idle_read_delay_s
        ):
            self._update_estimates(now_s)
        is_checking = self._is_shedding or self._overloading_tasks
        self.unchecked_age_s = -math.inf if is_checking else SATURATED_FRACTION * self._deadline_s
        if not (is_checking or self.is_saturated):
            self.unchecked_age_s = _STALE_FRACTION * self._deadline_s

    def start_batch(self, now_s: float, until_s: float = math.inf) -> Batch[R] | None:
        """Remove the next batch from the plan if it is due, and starts before `until_s`."""
        latency, plan, host = self.latency, self._plan, self.host
        if not (plan.batches or self._needs_probe):
            return None
        if self._running and not (self._is_parallel and self._has_free_worker(now_s)):
            return None
        plan.is_draining = False
        start_s = self._get_start_time(now_s)
        if not self.is_replaying:  # a wait for less than the overhead is not worth a wake-up
            start_s = max(now_s, start_s - latency.overhead_s)
        if start_s >= until_s or start_s > now_s:
            return None
        self.record_wake(now_s)  # the loop may have been stalled while it ran
        self._record_wait(start_s)
        if plan.compute_slack(start_s) < -host.guard_s:
            self.expired += plan.repair(lambda end_s: host.compute_margin(end_s, now_s), start_s)
        if not (plan.batches or self._needs_probe):
            return None
        # With batches in line, the time for input between two of them is part of the service time.
        is_in_line = len(plan.batches) > 1 and not (self.is_replaying or self._is_parallel)
        timed_from_s = self._free_at_s if is_in_line else start_s
        if self.stable_cameras and plan.batches:
            may_divide = self.reserves_second_pass or self.utilization <= _TWO_MODEL_UTILIZATION_MAX
            plan.separate_cameras(self.stable_cameras, may_divide, start_s)
        batch = plan.batches.pop(0) if plan.batches else Batch([], 1)
        self._running.append(batch)
        self._needs_probe = False
        if batch.is_reservation:  # it cannot be replayed
            start_s = now_s
        batch.start_s, batch.timed_from_s = start_s, timed_from_s
        batch.end_s = start_s + latency.predict_duration(batch.row_count, batch.decode_s)
        if not self._is_parallel:  # that plan has each worker's time
            self._free_at_s = batch.end_s
        return batch

    def finish_batch(
        self, duration_s: float, now_s: float, decode_s: float = 0.0, batch: Batch[R] | None = None
    ) -> None:
        """Record that `batch`, by default the only running one, took `duration_s`.

        It was answered by `now_s`. `decode_s` is the part of that time which its decoding took.
        """
        latency, running, self.idle_until_s = self.latency, self._running, -math.inf
        batch = running.pop(0 if batch is None else [*map(id, running)].index(id(batch)))
        if batch.is_reservation:
            self._free_at_s = now_s
            return
        end_s = batch.timed_from_s + duration_s if self.is_replaying else now_s
        if self.is_replaying and not batch.decode_s and abs(end_s - batch.end_s) < ROUNDING_S:
            self._free_at_s = end_s
            self._overloading_tasks.clear()
            latency.confirm_estimates()
            return
        if end_s - batch.end_s > self.host.stall_min_s:
            self._record_stall(batch.end_s, end_s, self._is_parallel)
        self._free_at_s = end_s
        self._overloading_tasks.clear()
        if not self.is_replaying:  # a batch on the caller's thread is not a stall
            self._wake_at_s = self._read_at_s = now_s
        # The usual wake-up latency is part of the service time. Anything longer is a stall.
        wake_s = end_s - batch.timed_from_s - duration_s
        wake_s = wake_s if 0 < wake_s <= self.host.stall_min_s else 0.0
        rows_s = duration_s - decode_s
        if batch.stalled_s:  # the margin covers a stall, so it must not slow the estimate too
            expected_s = min(rows_s, latency.predict_duration(batch.row_count))
            rows_s = max(rows_s - batch.stalled_s, expected_s)
        spare_s = sum([entry.spare_s for entry in batch.entries]) if batch.decode_s else 0.0
        latency.record_decoding(batch.decode_s - spare_s, decode_s)
        latency.record_batch(batch.row_count, rows_s, wake_s, self._deadline_s)

    def get_slack(self, now_s: float) -> float:
        """Return how long the caller may block before an admitted request enters its margin."""
        slacks_s = [batch.due_s - now_s for batch in self._running]
        return min([*slacks_s, self._plan.compute_slack(now_s)])

    def _create_plan(self, latency: LatencyModel, batch_rows_max: int) -> Plan[R]:
        if latency.worker_count > 1:
            return ParallelPlan(latency, batch_rows_max, self._running)
        return Plan(latency, batch_rows_max)

    def _has_free_worker(self, now_s: float) -> bool:
        """Return whether the first batch of the plan can start beside those that are running."""
        plan, running = self._plan, self._running
        if not plan.batches or len(running) == self.latency.worker_count:
            return False
        if running[0].is_reservation or plan.batches[0].is_reservation:
            return False
        is_last = len(running) == self.latency.worker_count - 1  # the event loop may need its core
        if is_last and (self._withhold_worker(now_s) or self.can_postpone_batch(now_s)):
            return False
        # Requests that were admitted before a drain was planned may have no time for it.
        return not plan.is_draining or plan.compute_slack(now_s) < -self.host.guard_s

    def _withhold_worker(self, now_s: float) -> bool:
        """Leave the last free worker's core to training, while no admitted request needs it.

        The trainer has one thread, so idling every worker would waste most of the allowance.
        """
        plan, budget = self._plan, self._budget
        if not isinstance(plan, ParallelPlan) or plan.is_draining:
            return False
        if now_s < plan.withheld_until_s:
            if plan.compute_slack(now_s) >= 0:
                return True
        elif self._may_wait and budget.may_reserve and self.utilization > 1:
            wait_s = self._deadline_s
            # The priority that overloads the device pays, so only those above it need a reserve.
            priority = int(min(DEFAULT_PRIORITY, self._priorities.overloaded_from))
            higher_s = self._priorities.get_higher_timeout(priority)
            reserve_s = self._compute_reserve(priority, wait_s, wait_s, wait_s, higher_s)
            for duration_s in (self._deadline_s, self._deadline_s / 3):
                plan.withheld_until_s = now_s + duration_s
                if plan.compute_slack(now_s) >= reserve_s:
                    budget.debt_row_count = duration_s * self._arrivals.compute_service_rate()
                    return True
        plan.withheld_until_s = -math.inf
        return False

    def _include_second_model(self, end_s: float) -> float:
        """Return the end of both parts of a batch that two models share, if that is in time.

        `end_s` is the end of its first part, or of the undivided batch. One wake-up answers both.
        """
        first = self._plan.batches[0]
        if not self._running:
            due_s, later_s = first.due_s, end_s + self.latency.overhead_s
        elif self._running[0].is_stable and first.is_closed:
            due_s = self._running[0].due_s
            later_s = end_s + self.latency.predict_duration(first.row_count, first.decode_s)
        else:
            return end_s
        return later_s + ROUNDING_S if later_s < due_s and not self.host.is_stopping else end_s

    def _record_wait(self, start_s: float) -> None:
        ready_s = self._free_at_s if self._free_at_s > self._planned_at_s else self._planned_at_s
        if self.is_lazy and start_s - ready_s > self.latency.overhead_s:
            self._lead_s = _LEAD_FACTOR * (start_s - ready_s)

    def _record_timeout(self, timeout_s: float, now_s: float) -> None:
        if timeout_s < self._timeout_min_s + ROUNDING_S:
            self._timeout_min_s, self._timeout_min_at_s = timeout_s, now_s
        self._short_timeout_at_s, self._idle_read_delay_s = now_s, 0.0

    def _limit_batches(self) -> None:
        """No batch is preempted, so one may take only half of the time of an urgent request.

        Small batches cost a CPU little, and its speed varies, so it gets a quarter.
        """
        latency = self.latency
        if (timeout_s := self._priorities.get_urgent_timeout()) < math.inf:
            timeout_s -= math.sqrt(timeout_s / self._deadline_s) * self.host.margin_s
        rounded_s = timeout_s / 4 - latency.row_s / 2  # the row that fills it exceeds this
        duration_min_s = _BATCH_OVERHEADS_MIN * latency.overhead_s
        duration_s = timeout_s / 2 if self._has_overhead else rounded_s
        self._plan.limit_duration(max(duration_s, duration_min_s))
        self._waiting_row_count_max = 0

    def _compute_reserve(
        self, priority: int, wait_s: float, wait_max_s: float, timeout_s: float, higher_s: float
    ) -> float:
        """Return the slack that a request must leave for higher priorities to overtake it.

        `higher_s` is their shortest timeout.
        """
        latency, batch_count = self.latency, len(self._plan.batches)
        # If even one row would block them, the last free worker is theirs too, at any cost.
        is_blocking = self._is_parallel and latency.row_s > _BLOCKING_FRACTION * higher_s
        if not batch_count and len(self._running) + is_blocking < latency.worker_count:
            return 0.0
        count, mean_s, burst_s = self._priorities.predict_higher_work(
            priority, max(0.0, min(2 * wait_s, wait_max_s)), latency.row_s
        )
        burst_s += min(count, batch_count + 1) * latency.overhead_s
        if not is_blocking:
            burst_s = min(burst_s, _BURST_FRACTION_MAX * wait_max_s * latency.worker_count)
        reserve_s = (_HIGHER_WORK_FACTOR * mean_s + burst_s) / latency.worker_count
        return max(0.0, reserve_s - max(0.0, higher_s - _OVERTAKING_FRACTION * timeout_s))

    def _record_stall(self, start_s: float, now_s: float, is_queued: bool = False) -> None:
        if now_s - start_s > self.host.stall_min_s:
            self.idle_until_s = self.unchecked_age_s = -math.inf
            if now_s == self._last_stall_s[1] and start_s >= self._last_stall_s[0]:
                return  # each request of a late wake-up reports it, and must not cost more for that
            self._last_stall_s = (start_s, now_s)
            self.host.record_stall(start_s, now_s, is_queued)
            self.host.update_margin(self.latency.predict_duration(1), now_s)
            if self._target_s:  # a box that is late enough never sets a timer
                self._record_lateness(now_s - start_s, now_s)

    def _record_lateness(self, delay_s: float, now_s: float) -> None:
        # A busy box gets more answers from the CPU time of a batch, so it sheds later.
        crowding = self.host.record_lateness(delay_s, now_s)
        limit = 1 + _BUSY_CROWDING_FRACTION * min(1.0, self.utilization)
        self._is_shedding, self._is_timed = crowding > limit, False

    def _get_start_time(self, now_s: float) -> float:
        """Return when to start the first batch, or else the probe."""
        plan, earliest_s = self._plan.batches, now_s
        if self.is_replaying and (earliest_s := self._offered_at_s) < self._free_at_s:
            earliest_s = self._free_at_s
        if not plan:
            return earliest_s
        first, room_s = plan[0], self._plan.compute_room(plan[0], 1)
        if not self.is_lazy or self.host.is_stopping or len(plan) > 1 or room_s <= 0:
            return earliest_s
        # The margin for recurring waits comes out of the headroom: more batches would add waits.
        latest_s = first.due_s + self.host.wait_margin_s - _HEADROOM_FRACTION * self._deadline_s
        if self._target_s and first.entries[0].deadline_s - self._early_s < latest_s:
            latest_s = first.entries[0].deadline_s - self._early_s
        # A replay sees each arrival in time, and so needs room only for the next one.
        latest_s -= self.latency.predict_duration(first.row_count + 1, first.decode_s)
        if self.is_replaying:
            self.idle_until_s = latest_s - ROUNDING_S
            self._waiting_row_count_max = 0 if first.decode_s else self._plan.full_row_count - 1
            return latest_s if latest_s > earliest_s else earliest_s
        wait_s = (latest_s - now_s) / (1.0 + self.utilization)
        if wait_s * self.utilization > room_s:
            wait_s = room_s / self.utilization
        return now_s + max(0.0, wait_s)

    def _refuse_rows(self, reason: Refusal, row_count: int, work_s: float, now_s: float) -> Refusal:
        budget, self._has_refused = self._budget, True
        if now_s < self._reserved_until_s:
            return "training"
        if not (self._plan.batches or self._running or now_s < self._free_at_s):
            self._request_probe(now_s)
        elif self._lead_s > 0:
            budget.debt_row_count += row_count * min(1.0, self._lead_s / work_s)
            self._lead_s -= work_s
        elif self._is_parallel:
            pass  # see `_withhold_worker`
        elif self._is_overloaded and self._may_wait and budget.may_reserve:
            # Waiting has not used the allowance, so the queue drains and the device then idles.
            _, drained_s = self._plan.find_batch(0, max(self._free_at_s, now_s), 0.0)
            self._reserved_until_s = drained_s + self._deadline_s
            budget.debt_row_count = self._deadline_s * self._arrivals.compute_service_rate()
        return reason

    def _request_probe(self, now_s: float) -> None:
        """Without batches there are no measurements, so a pessimistic estimate would persist."""
        if not (self._plan.batches or self._running):
            self._needs_probe = now_s - self._free_at_s > _PROBE_INTERVAL_S

    def _update_estimates(self, now_s: float) -> None:
        elapsed_s, self._updated_at_s, self._has_refused = now_s - self._updated_at_s, now_s, False
        arrivals, latency, budget = self._arrivals, self.latency, self._budget
        load = (arrivals.offered_row_count, arrivals.rows_per_s, elapsed_s)
        budget.repay_debt(*load, self.has_drift, self._is_overloaded)
        arrivals.update_rate(elapsed_s)
        self.host.update_margin(latency.predict_duration(1), now_s)
        work = latency.predict_work(arrivals.rows_per_s, arrivals.decode_fraction)
        self.utilization = work / latency.worker_count
        self._is_overloaded = self.utilization > _OVERLOAD_UTILIZATION
        self._early_s = max(self._deadline_s - self._target_s, arrivals.get_hidden_pause())
        if now_s - self._timeout_min_at_s > _TIMEOUT_HOLD_S:
            self._timeout_min_s += _TIMEOUT_GAIN * (self._default_timeout_s - self._timeout_min_s)
        self._priorities.overloaded_from = DEFAULT_PRIORITY if self._is_overloaded else math.inf
        if self._priorities.is_active:
            overload_factor = self.utilization / _OVERLOAD_UTILIZATION
            self._priorities.update_levels(elapsed_s, now_s, overload_factor)
            self._limit_batches()
        # A client that waits for each reply never overlaps requests, and gains nothing by a delay.
        is_busy = (
            self.utilization + arrivals.rows_per_s * latency.overhead_s >= _BUSY_UTILIZATION
            and now_s - self._overlapped_at_s < self._deadline_s
        )
        is_useful = is_busy and budget.may_wait and (self._has_overhead or budget.is_learning)
        self.is_lazy = self._may_wait and (bool(self._target_s) or is_useful)
        if self._priorities.is_active and self._priorities.has_higher_overload():
            self.is_lazy = False  # a waiting batch of a lower priority would take their room
        self.is_lazy &= not self._is_parallel  # while one worker waits, the next takes the rows
        is_delayable = (
            self._may_wait
            and self._target_s
            and arrivals.rows_per_s > _DELAYED_READ_RATE_MIN
            and self._default_timeout_s == self._deadline_s
            and now_s - self._short_timeout_at_s > _TIMEOUT_MEMORY_S
        )
        delay_s = min(self._deadline_s - self._early_s, _READ_INTERVAL_FRACTION * self._deadline_s)
        self._idle_read_delay_s = delay_s if is_delayable else 0.0
