"""The product's serving core on a metered device, in virtual time."""

import math
from collections.abc import Callable, Iterable

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import calibrate_latency
from mirabel.scheduling.meter import Meter
from mirabel.scheduling.settings import DEFAULT_PRIORITY, ServingSettings

# The arrival time, the tasks, the row count and the timeout.
VirtualRequest = tuple[float, tuple[int, ...], int, float]


class VirtualServer:
    """A request is identified by its index in the order of arrival."""

    def __init__(
        self,
        settings: ServingSettings,
        deadline_s: float,
        meter: Meter,
        get_resume_time: Callable[[float], float] | None = None,
    ) -> None:
        """`get_resume_time(time_s)` is when a process that is woken at `time_s` gets the CPU."""
        latency = calibrate_latency(meter.charge_past_batch, deadline_s, settings.batch_rows_max)
        self.core = ServingCore[int](settings, deadline_s, latency)
        self.core.is_replaying = True
        self.meter = meter
        # The outcomes since the caller last cleared these lists, with the time of each reply.
        self.answered: list[tuple[list[int], float]] = []
        self.expired: list[tuple[list[int], float]] = []
        self.refused: list[tuple[list[int], float]] = []
        self.mixed: list[int] = []  # the requests of the batches with `Batch.is_mixed`
        self.priorities: dict[tuple[int, ...], int] = {}  # of the requests for those tasks
        self._get_resume_time = get_resume_time
        self._unread: list[VirtualRequest] = []
        self._read_count = 0
        self._running: list[int] = []
        self._pending: dict[int, VirtualRequest] = {}  # admitted, and not yet replied to
        self._duration_s, self._completion_s = 0.0, math.inf
        self._wait = self.core.plan_wait(0.0, math.inf)
        self._now_s = 0.0

    def run_until(self, end_s: float, requests: Iterable[VirtualRequest] = ()) -> None:
        """Run every wake-up before `end_s`. `requests` are the further arrivals until then."""
        core, get_resume_time = self.core, self._get_resume_time
        unread = [*self._unread, *requests, (math.inf, (), 0, 0.0)]
        index, first_request, submit = 0, self._read_count, core.submit
        while True:
            now_s, defers_input = self._wait
            if not defers_input and unread[index][0] < now_s:
                now_s = unread[index][0]
            if now_s < self._now_s:
                now_s = self._now_s
            if get_resume_time and now_s < end_s:
                now_s = get_resume_time(now_s)
            if now_s >= end_s:
                break
            self._now_s = now_s
            core.record_wake(now_s)
            self._run_device(now_s, -math.inf)
            while unread[index][0] <= now_s:
                arrival_s, task_indices, row_count, timeout_s = unread[index]
                request = first_request + index
                is_free = self._completion_s == math.inf
                if core.is_replaying and is_free and arrival_s >= core.idle_until_s:
                    self._run_device(now_s, arrival_s)
                if core.check_arrival(arrival_s, now_s) or submit(
                    request,
                    task_indices,
                    row_count,
                    arrival_s,
                    arrival_s + timeout_s,
                    now_s,
                    priority=self.priorities.get(task_indices, DEFAULT_PRIORITY),
                ):
                    self.refused.append(([request], now_s))
                else:
                    self._pending[request] = unread[index]
                index += 1
            self._run_device(now_s, math.inf)
            self._wait = core.plan_wait(now_s, self._completion_s)
        self._unread, self._read_count = unread[index:-1], first_request + index

    def count_backlog(self, task_count: int) -> list[int]:
        """Return the rows per task that are admitted and not yet finished."""
        counts = [0] * task_count
        for _, task_indices, row_count, _ in self._pending.values():
            for index in task_indices:
                counts[index] += row_count
        return counts

    def _record_replies(
        self, replies: list[tuple[list[int], float]], requests: list[int], now_s: float
    ) -> None:
        replies.append((requests, now_s))
        for request in requests:
            del self._pending[request]

    def _run_device(self, now_s: float, until_s: float) -> None:
        """Answer the batches that end by `now_s`, and start those that are due by `until_s`."""
        while True:
            if self._completion_s <= now_s:
                self._record_replies(self.answered, self._running, now_s)
                self._completion_s = math.inf
                self.core.finish_batch(self._duration_s, now_s)
            batch = self.core.start_batch(now_s, until_s)
            if self.core.expired:
                self._record_replies(self.expired, self.core.expired, now_s)
                self.core.expired = []
            if batch is None:
                return
            self._running = [entry.request for entry in batch.entries]
            if batch.is_mixed:
                self.mixed += self._running
            self._completion_s = self.meter.start_batch(batch.row_count, batch.start_s)
            self._duration_s = self._completion_s - batch.start_s
