"""What a box's recent arrivals show: their rate, each route's share, and a client's pause."""

import math
from collections import defaultdict

ALL_TASKS_ROUTE = -1  # every request for more than one task; a single task's route is its index

RATE_TIME_CONSTANT_S = 0.5
_HEAVY_FRACTION = 0.9  # of the work that the busiest route was admitted
# One interval in 400 between Poisson arrivals exceeds this multiple of their time-weighted mean.
_PAUSE_FACTOR = 3.0


def get_route(task_indices: tuple[int, ...]) -> int:
    return task_indices[0] if len(task_indices) == 1 else ALL_TASKS_ROUTE


class Arrivals:
    """The core adds to the offered and admitted totals, and calls `update_rate` now and then."""

    def __init__(self, deadline_s: float) -> None:
        self.offered_row_count, self.offered_decode_s = 0, 0.0  # since the last update
        self.rows_per_s = self.decode_fraction = 0.0
        self._deadline_s = deadline_s
        self.admitted_s = defaultdict[int, float](float)  # by route, decaying like the rate
        self.admitted_row_count = 0.0  # likewise
        self._mean_interval_s = deadline_s
        self._arrived_at_s = self._delayed_until_s = -math.inf
        # The start of the last unusual gap, and the number of arrivals since.
        self._gap_start_s, self._arrival_count = math.inf, 1

    def update_rate(self, elapsed_s: float) -> None:
        decay = math.exp(-elapsed_s / RATE_TIME_CONSTANT_S)
        self.rows_per_s += (1 - decay) * (self.offered_row_count / elapsed_s - self.rows_per_s)
        decode_fraction = self.offered_decode_s / elapsed_s
        self.decode_fraction += (1 - decay) * (decode_fraction - self.decode_fraction)
        self.offered_row_count, self.offered_decode_s = 0, 0.0
        self.admitted_row_count *= decay
        for route in self.admitted_s:
            self.admitted_s[route] *= decay

    def compute_service_rate(self) -> float:
        """Return the rows per second of a busy device, for requests like those lately admitted."""
        return self.admitted_row_count / (sum(self.admitted_s.values()) or math.inf)

    def is_heavy(self, route: int) -> bool:
        """Return whether `route` has lately had about as much of the device as any other."""
        totals_s = self.admitted_s
        return totals_s[route] >= _HEAVY_FRACTION * max(totals_s.values())

    def get_hidden_pause(self) -> float:
        """Return the longest pause of a client that passes for a gap, up to half the deadline."""
        return min(_PAUSE_FACTOR * self._mean_interval_s, self._deadline_s / 2)

    def estimate_client_delay(self, arrival_s: float) -> float:
        """Record an arrival, and return how long the request may have waited in a paused client.

        The first request after an unusual gap may be as old as the gap. A client that then sends
        at twice its usual rate has caught up after the same time again.
        """
        if (interval_s := arrival_s - self._arrived_at_s) > 0.0:  # for each request, so no calls
            self._arrived_at_s, mean_s = arrival_s, self._mean_interval_s
            if interval_s > self._deadline_s:
                interval_s = self._deadline_s
            gain = interval_s / RATE_TIME_CONSTANT_S if interval_s < RATE_TIME_CONSTANT_S else 1.0
            if interval_s > _PAUSE_FACTOR * mean_s:
                mean_s = self._record_gap(arrival_s, interval_s)
                interval_s = min(interval_s, _PAUSE_FACTOR * mean_s)
            self._mean_interval_s = mean_s + gain * (interval_s - mean_s)
            self._arrival_count += 1
        return self._delayed_until_s - arrival_s

    def _record_gap(self, arrival_s: float, gap_s: float) -> float:
        """Return the mean interval, which is that since the last gap if no client caught up."""
        mean_s, start_s = self._mean_interval_s, arrival_s - gap_s
        elapsed_s = start_s - self._gap_start_s  # a long time may include the rate before a surge
        recent_mean_s = elapsed_s / self._arrival_count
        if elapsed_s < RATE_TIME_CONSTANT_S and recent_mean_s > _PAUSE_FACTOR * mean_s:
            mean_s = min(recent_mean_s, self._deadline_s)
        if _PAUSE_FACTOR * mean_s < gap_s < self._deadline_s:
            self._delayed_until_s = arrival_s + gap_s
        self._gap_start_s, self._arrival_count = start_s, 0
        return mean_s
