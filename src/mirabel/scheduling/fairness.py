"""Offered load per task, and the max-min fair division of a box's capacity."""

import math
from collections.abc import Sequence

_INTERVAL_S = 0.25
_TIME_CONSTANT_S = 1.0
_REFUSAL_TIME_CONSTANT_S = 30.0
# Priority traffic bypasses batch-size protection, so it must stay well below capacity.
_PRIORITY_UTILIZATION = 0.75
# Thinning leaves a task this multiple of its fair rate, so that noise never idles the device.
_THINNING_TOLERANCE = 1.2
# A task takes part in a burst if its latest rows exceed this fraction of the mean over all tasks.
_BURST_SHARE_MIN = 0.5


def compute_fair_rate(rates: Sequence[float], capacity: float) -> float:
    """Return the level at which `sum(min(rate, level))` equals `capacity`, or infinity."""
    for index, rate in enumerate(sorted(rates)):
        level = capacity / (len(rates) - index)
        if rate > level:
            return level
        capacity -= rate
    return math.inf


class TaskLoad:
    """Add offered rows to `row_counts`, and call `update` once `update_at_s` has passed."""

    def __init__(self, task_count: int) -> None:
        self.row_counts = [0] * task_count
        self.refused_row_count = 0  # of those, the rows that found no room
        self.refused_fraction = 0.0
        self.update_at_s = -math.inf
        self.rows_per_s = 0.0
        self.has_priority = [False] * task_count
        # A task is thinned if it would crowd out another task that is also over its fair rate.
        self.is_thinning = False
        self._rate_max = math.inf
        self._credits = [0.0] * task_count
        self._rates = [0.0] * task_count

    def is_exempt(self, task_index: int, is_burst: bool) -> bool:
        """Return whether the task may open a batch that has little room."""
        if not self.has_priority[task_index]:
            return False
        if self.is_thinning or not is_burst:
            return True
        # The rates do not show this overload yet, so a task with priority may be its cause.
        counts = self.row_counts
        return counts[task_index] * len(counts) <= _BURST_SHARE_MIN * sum(counts)

    def take_credit(self, task_index: int, row_count: int) -> bool:
        """Return whether these rows are among the fraction that thinning lets through."""
        rate = self._rates[task_index]
        if rate <= self._rate_max:
            return True
        self._credits[task_index] += row_count * self._rate_max / rate
        if self._credits[task_index] < row_count:
            return False
        self._credits[task_index] -= row_count
        return True

    def update(self, capacity_rows_per_s: float, now_s: float) -> None:
        elapsed_s = now_s - self.update_at_s + _INTERVAL_S
        self.update_at_s = now_s + _INTERVAL_S
        gain = -math.expm1(-elapsed_s / _TIME_CONSTANT_S)
        self._rates = rates = [
            rate + gain * (row_count / elapsed_s - rate)
            for rate, row_count in zip(self._rates, self.row_counts, strict=True)
        ]
        self.row_counts = [0] * len(rates)
        self.rows_per_s = sum(rates)

        # Above capacity, refusals say nothing about the burstiness of arrivals.
        if 0 < self.rows_per_s <= capacity_rows_per_s:
            self.refused_fraction += self.refused_row_count / (
                self.rows_per_s * _REFUSAL_TIME_CONSTANT_S
            )
        self.refused_fraction *= math.exp(-elapsed_s / _REFUSAL_TIME_CONSTANT_S)
        self.refused_row_count = 0

        priority_rate, priority_capacity = max(rates), _PRIORITY_UTILIZATION * capacity_rows_per_s
        if self.rows_per_s > priority_capacity:
            priority_rate = min(priority_rate, compute_fair_rate(rates, priority_capacity))
        self.has_priority = [rate < priority_rate for rate in rates]

        self.is_thinning = self.rows_per_s > capacity_rows_per_s
        if self.is_thinning:
            fair_rate = compute_fair_rate(rates, capacity_rows_per_s)
            smallest_rate = min(rate for rate in rates if rate >= priority_rate)
            self._rate_max = max(smallest_rate, _THINNING_TOLERANCE * fair_rate)
