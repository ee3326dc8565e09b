"""One box's admissions and batches: the product's serving core on the scenario's arrivals.

The trace runs up to two ticks ahead of the rest of the box, since a request's outcome depends on
later arrivals. Labels reach the core that much later than on a real box.
"""

import math
from collections import deque
from itertools import chain, repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.conditions import BoxConditions
from mirabel.harness.data.sources import list_route_tasks
from mirabel.harness.events import CpuShortage, Crash, Throttle
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_NO_CONNECTION,
    STATUS_NO_REPLY,
    STATUS_REFUSED,
)
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import select_outages
from mirabel.harness.simulation.virtual_server import VirtualServer
from mirabel.harness.traffic import WINDOW_S, Arrivals
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.scheduling.arrivals import ALL_TASKS_ROUTE
from mirabel.scheduling.meter import Meter
from mirabel.scheduling.report_timing import get_tick_interval_s

_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class ServingTrace:
    def __init__(self, context: SimulationContext, box_index: int) -> None:
        scenario, settings = context.scenario, context.policy.serving
        self._context = context
        self._box_index = box_index
        self._conditions = conditions = BoxConditions(scenario, box_index)
        self._outages = select_outages(conditions.events, "box")
        self._shortages = [event for event in conditions.events if isinstance(event, CpuShortage)]
        self._throttle_times_s = deque(conditions.list_change_times(Throttle))
        self._deadline_s = scenario.deadline_ms / 1000
        self._server = VirtualServer(
            settings,
            self._deadline_s,
            Meter(conditions.budget_units_per_s, scenario.compute.costs, settings.serving_share),
            self._get_resume_time if self._shortages else None,
        )
        self._server.core.reserves_second_pass = context.model.trains_scales

        # By tick of the box's agent. The first is at 0 and the last is after the scenario's end.
        interval_s = get_tick_interval_s(scenario.round_period_s)
        phase_s = interval_s * ((box_index + 1) * _GOLDEN_RATIO % 1)  # spreads the boxes evenly
        times_s = np.arange(phase_s, scenario.duration_s + 2 * interval_s, interval_s)
        self.tick_times_s: list[float] = [0.0, *times_s.tolist()]
        self.idle_units: list[float] = []  # cumulative
        self.busy_s: list[float] = []  # cumulative
        self.backlogs: list[list[int]] = []

        self._windows: deque[Arrivals] = deque()  # generated, and not yet taken
        self._window_count = 0
        task_count = context.model.task_count
        self._tasks_by_route = [
            tuple(list_route_tasks(route, task_count)) for route in range(task_count + 1)
        ]
        # The arrivals that the server has not been given yet.
        self._times_s, self._routes = np.zeros(0), np.zeros(0, np.int64)
        # The replies from request `_taken_count` on. NaN marks one that is still to come.
        self._reply_times_s, self._statuses = np.zeros(0), np.zeros(0, np.uint16)
        self._taken_count, self._overtime_s = 0, 0.0

    def take_window(self) -> Arrivals:
        """Return the arrivals of the next `WINDOW_S`."""
        if not self._windows:
            self._generate_window()
        return self._windows.popleft()

    def take_replies(
        self, arrival_times_s: NDArray[Any]
    ) -> tuple[NDArray[np.uint16], NDArray[np.float64], NDArray[np.bool_]]:
        """Return the next requests' statuses, reply times, and whether the variant ran them all.

        That happens in a batch with both models' cameras that has no time for two passes.
        """
        count = len(arrival_times_s)
        while np.isnan(self._reply_times_s[:count]).any():
            self._run_tick()
        statuses, self._statuses = self._statuses[:count], self._statuses[count:]
        times_s, self._reply_times_s = self._reply_times_s[:count], self._reply_times_s[count:]
        is_mixed = np.zeros(count, np.bool_)
        if self._server.mixed:
            mixed = np.array(self._server.mixed) - self._taken_count
            self._server.mixed = (mixed[mixed >= count] + self._taken_count).tolist()
            is_mixed[mixed[mixed < count]] = True
        self._taken_count += count
        self._apply_outages(arrival_times_s, times_s, statuses)
        return statuses, times_s, is_mixed

    def run_past(self, time_s: float) -> None:
        """Run through the first tick after `time_s`."""
        while len(self.busy_s) < len(self.tick_times_s) and (
            not self.busy_s or self.tick_times_s[len(self.busy_s) - 1] <= time_s
        ):
            self._run_tick()

    def set_drift(self, has_drift: bool) -> None:
        self._server.core.has_drift = has_drift

    def set_stable_tasks(self, task_indices: tuple[int, ...]) -> None:
        routes = (ALL_TASKS_ROUTE if item == ALL_TASKS_CAMERA else item for item in task_indices)
        self._server.core.stable_cameras = tuple(routes)

    def _generate_window(self) -> None:
        start_s, traffic = self._window_count * WINDOW_S, self._context.traffic
        arrivals = traffic.generate_arrivals(self._box_index, start_s, start_s + WINDOW_S)
        self._windows.append(arrivals)
        self._window_count += 1
        starts = arrivals.find_request_starts()
        count = len(starts)
        self._times_s = np.append(self._times_s, arrivals.time_s[starts])
        self._routes = np.append(self._routes, arrivals.routes[starts])
        self._reply_times_s = np.append(self._reply_times_s, np.full(count, math.nan))
        self._statuses = np.append(self._statuses, np.zeros(count, np.uint16))

    def _run_tick(self) -> None:
        server, conditions = self._server, self._conditions
        if len(self.busy_s) == len(self.tick_times_s):
            self._overtime_s += WINDOW_S  # for the requests that a very slow device still holds
            self._run_server(self.tick_times_s[-1] + self._overtime_s)
            return
        tick_s = self.tick_times_s[len(self.busy_s)]
        while self._window_count * WINDOW_S < tick_s:
            self._generate_window()
        while self._throttle_times_s and self._throttle_times_s[0] <= tick_s:
            self._run_server(change_s := self._throttle_times_s.popleft())
            factor = conditions.get_budget_factor(change_s)
            server.meter.set_budget(conditions.budget_units_per_s * factor, change_s)
        self._run_server(tick_s)
        self.idle_units.append(server.meter.get_idle_units(tick_s))
        self.busy_s.append(server.meter.busy_s)
        self.backlogs.append(server.count_backlog(self._context.model.task_count))

    def _run_server(self, end_s: float) -> None:
        server, count = self._server, self._times_s.searchsorted(end_s)
        tasks = map(self._tasks_by_route.__getitem__, self._routes[:count].tolist())
        requests = zip(self._times_s[:count].tolist(), tasks, repeat(1), repeat(self._deadline_s))
        self._times_s, self._routes = self._times_s[count:], self._routes[count:]
        server.run_until(end_s, requests)
        for status, replies in (
            (STATUS_ANSWERED, server.answered),
            (STATUS_REFUSED, server.refused),
            (STATUS_EXPIRED, server.expired),
        ):
            if replies:
                groups, times_s = zip(*replies, strict=True)
                indices = np.fromiter(chain.from_iterable(groups), np.intp) - self._taken_count
                self._statuses[indices] = status
                self._reply_times_s[indices] = np.array(times_s).repeat([*map(len, groups)])
                replies.clear()

    def _get_resume_time(self, time_s: float) -> float:
        for event in self._shortages:
            if event.is_active(time_s):
                phase_s = (time_s - event.start_s) % (event.period_ms / 1000)
                time_s = min(time_s + max(0.0, event.stop_ms / 1000 - phase_s), event.end_s)
        return time_s

    def _apply_outages(
        self,
        arrival_times_s: NDArray[np.float64],
        reply_times_s: NDArray[np.float64],
        statuses: NDArray[np.uint16],
    ) -> None:
        """Overwrite the replies of requests that overlap a crash or pause of the box."""
        for outage in sorted(self._outages, key=lambda outage: isinstance(outage, Crash)):
            overlaps = (arrival_times_s < outage.end_s) & (reply_times_s >= outage.start_s)
            if isinstance(outage, Crash):
                was_sent = arrival_times_s[overlaps] < outage.start_s
                statuses[overlaps] = np.where(was_sent, STATUS_NO_REPLY, STATUS_NO_CONNECTION)
                reply_times_s[overlaps] = np.maximum(arrival_times_s[overlaps], outage.start_s)
            else:
                statuses[overlaps] = STATUS_EXPIRED
                reply_times_s[overlaps] = np.maximum(reply_times_s[overlaps], outage.end_s)
