"""The recent traffic of each priority, and the time that lower priorities must leave for it.

Only admitted requests make others leave time. A refused one counts only as load.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from mirabel.scheduling.arrivals import RATE_TIME_CONSTANT_S, Arrivals
from mirabel.scheduling.settings import DEFAULT_PRIORITY, TaskServingSettings

_MEMORY_S = 10.0  # a priority that only requests state is forgotten after this long without one
_ADMITTED_TIME_CONSTANT_S = 1.0
# The reserve covers the expected number of requests, plus so many standard deviations of a Poisson
# process, plus a fixed number.
_DEVIATION_COUNT, _EXTRA_REQUEST_COUNT = 3.5, 2.0
# The mean work of a request includes so many of one row, so that a single large one weighs little.
_PRIOR_REQUEST_COUNT = 8.0
_RECENT_ROW_COUNT_MIN = 0.1  # `Arrivals.admitted_row_count` about 1 s after a single row


@dataclass(slots=True)
class _Level:
    configured_timeout_s: float = math.inf  # finite if the level is never forgotten
    offered_at_s: float = -math.inf
    offered_s: float = 0.0  # decays with `RATE_TIME_CONSTANT_S`
    routes: set[int] = field(default_factory=set)
    # The remaining fields describe admitted requests.
    admitted_at_s: float = -math.inf
    timeout_s: float = math.inf  # the shortest recent one, and when it was seen
    timeout_seen_at_s: float = -math.inf
    request_count: float = 0.0  # decays with `_ADMITTED_TIME_CONSTANT_S`, as does `work_s`
    work_s: float = 0.0

    @property
    def is_in_use(self) -> bool:
        return self.admitted_at_s > -math.inf or self.configured_timeout_s < math.inf


class Priorities:
    """A lower number is a higher priority. With one priority in use, this changes nothing."""

    def __init__(
        self, tasks: Iterable[TaskServingSettings], deadline_s: float, arrivals: Arrivals
    ) -> None:
        self._deadline_s = deadline_s
        self._arrivals = arrivals
        self._levels: dict[int, _Level] = {}
        for task in tasks:
            level = self._levels.setdefault(task.priority, _Level())
            timeout_s = task.get_timeout_s(deadline_s)
            level.configured_timeout_s = min(level.configured_timeout_s, timeout_s)
        self.is_active = bool(self._levels)  # the caller then records default requests too
        # The highest priority that overloads the device, together with those above it.
        self.overloaded_from = math.inf
        self._lowest_priority = 0  # of recently admitted requests

    def record_offer(self, priority: int, route: int, work_s: float, now_s: float) -> None:
        if not self.is_active:
            self._activate(now_s)
        level = self._levels.get(priority) or self._levels.setdefault(priority, _Level())
        level.offered_at_s = now_s
        level.offered_s += work_s
        level.routes.add(route)

    def record_admission(
        self, priority: int, work_s: float, timeout_s: float, now_s: float
    ) -> bool:
        """Call `record_offer` first. Return whether `get_urgent_timeout` may have changed."""
        level = self._levels[priority]
        level.admitted_at_s = now_s
        level.request_count += 1
        level.work_s += work_s
        has_changed = priority > self._lowest_priority or timeout_s < 0.99 * level.timeout_s
        if timeout_s < 1.01 * level.timeout_s or now_s - level.timeout_seen_at_s > _MEMORY_S:
            level.timeout_s, level.timeout_seen_at_s = timeout_s, now_s
        self._lowest_priority = max(self._lowest_priority, priority)
        return has_changed

    def update_levels(self, elapsed_s: float, now_s: float, overload_factor: float) -> None:
        """`overload_factor` is the offered work of all priorities, over that of an overload."""
        total_s, higher_s = sum([level.offered_s for level in self._levels.values()]), 0.0
        decay, self._lowest_priority = math.exp(-elapsed_s / _ADMITTED_TIME_CONSTANT_S), 0
        self.overloaded_from = math.inf
        for priority, level in sorted(self._levels.items()):
            higher_s += level.offered_s
            if overload_factor * higher_s > total_s:
                self.overloaded_from = min(self.overloaded_from, priority)
            level.offered_s *= math.exp(-elapsed_s / RATE_TIME_CONSTANT_S)
            level.request_count *= decay
            level.work_s *= decay
            if now_s - level.admitted_at_s <= _MEMORY_S:
                self._lowest_priority = max(self._lowest_priority, priority)
            else:
                level.admitted_at_s, level.timeout_s = -math.inf, math.inf
            if now_s - level.offered_at_s > _MEMORY_S:
                level.routes.clear()
                if not level.is_in_use:
                    del self._levels[priority]
        self.is_active = any(
            priority != DEFAULT_PRIORITY or level.configured_timeout_s < math.inf
            for priority, level in self._levels.items()
        )

    def get_configured_timeout(self) -> float:
        """Return the shortest timeout that a task has by default."""
        timeouts_s = [level.configured_timeout_s for level in self._levels.values()]
        return min([self._deadline_s, *timeouts_s])

    def get_urgent_timeout(self) -> float:
        """Return the shortest timeout under the deadline, above the lowest priority in use."""
        timeout_s = self.get_higher_timeout(min(self._lowest_priority, self.overloaded_from))
        return timeout_s if timeout_s < 0.99 * self._deadline_s else math.inf

    def get_higher_timeout(self, priority: float) -> float:
        """Return the shortest timeout of the priorities above `priority`, or infinity for none."""
        levels = self._list_higher_levels(priority)
        return min([min(x.timeout_s, x.configured_timeout_s) for x in levels], default=math.inf)

    def compute_higher_load(self, priority: int) -> float:
        """Return how many workers the admitted requests above `priority` have lately occupied."""
        work_s = sum([level.work_s for level in self._list_higher_levels(priority)])
        return work_s / _ADMITTED_TIME_CONSTANT_S

    def has_higher_overload(self) -> bool:
        """Return whether the priorities above the lowest one in use overload the device alone."""
        return self.overloaded_from < self._lowest_priority

    def has_lower_requests(self, priority: int, now_s: float) -> bool:
        """Return whether the queue may hold a request of a lower priority."""
        return priority < self._lowest_priority and any(
            other > priority and now_s - level.admitted_at_s < self._deadline_s
            for other, level in self._levels.items()
        )

    def has_higher_requests(self, priority: int, route: int) -> bool:
        """Return whether `route` was lately offered with a higher priority."""
        return any(other < priority and route in x.routes for other, x in self._levels.items())

    def predict_higher_work(
        self, priority: int, window_s: float, row_s: float
    ) -> tuple[float, float, float]:
        """Describe the higher requests in `window_s`.

        Return an upper bound of their number, their expected work, and what a burst adds to it.
        """
        if not (levels := self._list_higher_levels(priority)):
            return 0.0, 0.0, 0.0
        recent_count = sum([level.request_count for level in levels])
        recent_s = sum([level.work_s for level in levels])
        work_s = (recent_s + _PRIOR_REQUEST_COUNT * row_s) / (recent_count + _PRIOR_REQUEST_COUNT)
        fraction = window_s / _ADMITTED_TIME_CONSTANT_S
        count = fraction * recent_count
        burst_count = _DEVIATION_COUNT * math.sqrt(count) + _EXTRA_REQUEST_COUNT
        return count + burst_count, fraction * recent_s, burst_count * work_s

    def _activate(self, now_s: float) -> None:
        """Requests of the default priority were not recorded, but `Arrivals` has counted them."""
        arrivals, self.is_active, self._lowest_priority = self._arrivals, True, 0
        if arrivals.admitted_row_count > _RECENT_ROW_COUNT_MIN:
            offered_s = RATE_TIME_CONSTANT_S * arrivals.rows_per_s / arrivals.compute_service_rate()
            level = _Level(offered_at_s=now_s, offered_s=offered_s, routes=set(arrivals.admitted_s))
            level.admitted_at_s, level.timeout_s = now_s, self._deadline_s
            self._levels[DEFAULT_PRIORITY], self._lowest_priority = level, DEFAULT_PRIORITY

    def _list_higher_levels(self, priority: float) -> list[_Level]:
        return [x for other, x in self._levels.items() if other < priority and x.is_in_use]
