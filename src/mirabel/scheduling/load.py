"""The offered rows and the backlog of a box, by the tasks that a request names."""

import math
from collections import defaultdict
from collections.abc import Mapping

Tasks = tuple[int, ...]

_RATE_TIME_CONSTANT_S = 1.0


class Load:
    """The core adds to `offered_counts` and `backlogs`, and calls `update_rates` now and then."""

    def __init__(self) -> None:
        self.offered_counts = defaultdict[Tasks, int](int)  # since the last update
        self.backlogs = defaultdict[Tasks, int](int)  # admitted, and not yet finished
        self.rows_per_s = 0.0
        self._rates_per_s = defaultdict[Tasks, float](float)

    def update_rates(self, elapsed_s: float) -> int:
        """Return the rows that were offered since the last update."""
        gain = -math.expm1(-elapsed_s / _RATE_TIME_CONSTANT_S)
        rates, counts = self._rates_per_s, self.offered_counts
        row_count = sum(counts.values())
        for tasks, count in counts.items():
            rates[tasks] += gain * (count / elapsed_s - rates[tasks])
            counts[tasks] = 0
        self.rows_per_s = sum(rates.values())
        return row_count

    def compute_task_rates(self) -> Mapping[int, float]:
        rates_per_s = defaultdict[int, float](float)
        for tasks, rate in self._rates_per_s.items():
            for index in tasks:
                rates_per_s[index] += rate
        return rates_per_s

    def count_backlog(self, task_count: int) -> list[int]:
        counts = [0] * task_count
        for tasks, row_count in self.backlogs.items():
            for index in tasks:
                counts[index] += row_count
        return counts
