"""The recent traffic of each priority, and the time that lower priorities must leave for it."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from mirabel.scheduling.settings import DEFAULT_PRIORITY, TaskServingSettings

_MEMORY_S = 10.0  # a priority that only requests state is forgotten after this long without one
_RATE_TIME_CONSTANT_S = 2.0
# The reserve covers the expected number of requests, plus so many standard deviations of a Poisson
# process, plus a fixed number.
_DEVIATION_COUNT, _EXTRA_REQUEST_COUNT = 3.5, 2.0
_LIGHT_FRACTION = 0.5


@dataclass(slots=True)
class _Level:
    configured_timeout_s: float = math.inf  # finite if the level is never forgotten
    seen_at_s: float = -math.inf
    timeout_s: float = math.inf  # the shortest recent one, and when it was seen
    timeout_seen_at_s: float = -math.inf
    request_count: float = 0.0  # decays with `_RATE_TIME_CONSTANT_S`, as does `work_s`
    work_s: float = 0.0
    routes: set[int] = field(default_factory=set)


class Priorities:
    """A lower number is a higher priority. With one priority in use, this changes nothing."""

    def __init__(self, tasks: Iterable[TaskServingSettings], deadline_s: float) -> None:
        self._deadline_s = deadline_s
        self._levels: dict[int, _Level] = {}
        for task in tasks:
            level = self._levels.setdefault(task.priority, _Level())
            timeout_s = task.get_timeout_s(deadline_s)
            level.configured_timeout_s = min(level.configured_timeout_s, timeout_s)
        self.is_active = bool(self._levels)  # the caller then records default requests too
        self._lowest_priority = 0  # of recent requests

    def record_request(
        self, priority: int, route: int, work_s: float, timeout_s: float, now_s: float
    ) -> bool:
        """Return whether requests of a lower priority compete with this one."""
        if not self.is_active:  # those of the default priority were not recorded
            self._levels[DEFAULT_PRIORITY] = _Level(seen_at_s=now_s)
            self.is_active, self._lowest_priority = True, DEFAULT_PRIORITY
        level = self._levels.get(priority) or self._levels.setdefault(priority, _Level())
        level.seen_at_s = now_s
        level.request_count += 1
        level.work_s += work_s
        level.routes.add(route)
        if timeout_s < 1.01 * level.timeout_s or now_s - level.timeout_seen_at_s > _MEMORY_S:
            level.timeout_s, level.timeout_seen_at_s = timeout_s, now_s
        self._lowest_priority = max(self._lowest_priority, priority)
        return priority < self._lowest_priority

    def update_levels(self, elapsed_s: float, now_s: float) -> None:
        decay, self._lowest_priority = math.exp(-elapsed_s / _RATE_TIME_CONSTANT_S), 0
        for priority, level in list(self._levels.items()):
            level.request_count *= decay
            level.work_s *= decay
            if now_s - level.seen_at_s <= _MEMORY_S:
                self._lowest_priority = max(self._lowest_priority, priority)
            elif level.configured_timeout_s < math.inf:
                self._levels[priority] = _Level(level.configured_timeout_s)
            else:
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
        """Return the shortest timeout of the priorities above the lowest one in use."""
        levels = self._list_higher_levels(self._lowest_priority)
        timeouts_s = [min(level.timeout_s, level.configured_timeout_s) for level in levels]
        return min(timeouts_s, default=math.inf)

    def is_light(self, priority: int) -> bool:
        """Return whether `priority` lately had little work, beside lower ones and the device."""
        lower_s = sum([level.work_s for other, level in self._levels.items() if other > priority])
        return self._levels[priority].work_s < _LIGHT_FRACTION * min(lower_s, _RATE_TIME_CONSTANT_S)

    def has_higher_requests(self, priority: int, route: int) -> bool:
        return any(route in level.routes for level in self._list_higher_levels(priority))

    def predict_higher_work(
        self, priority: int, window_s: float, row_s: float
    ) -> tuple[float, float]:
        """Return an upper bound of the higher requests in `window_s`: their number and work."""
        if not (levels := self._list_higher_levels(priority)):
            return 0.0, 0.0
        recent_count = sum([level.request_count for level in levels])
        work_s = sum([level.work_s for level in levels]) / recent_count if recent_count else row_s
        count = recent_count * window_s / _RATE_TIME_CONSTANT_S
        count += _DEVIATION_COUNT * math.sqrt(count) + _EXTRA_REQUEST_COUNT
        return count, count * work_s

    def _list_higher_levels(self, priority: int) -> list[_Level]:
        return [level for other, level in self._levels.items() if other < priority]
