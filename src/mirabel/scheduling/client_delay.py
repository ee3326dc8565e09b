"""Infer from a gap in the arrivals that the next requests were delayed before they arrived.

A stalled client sends its overdue requests in a burst, and their receive timestamps do not show
how long they have waited. See journal/stalls.md.
"""

import math

_TIME_CONSTANT_S = 1.0
# Poisson arrivals have one interval in 400 that exceeds this multiple of the time-weighted mean.
_GAP_FACTOR = 3.0


class ClientDelayEstimator:
    def __init__(self, deadline_s: float) -> None:
        self._deadline_s = deadline_s
        # Weighted by duration, so that the intervals within a clump of arrivals do not lower it.
        self._mean_interval_s = deadline_s
        self._last_arrival_s = self._delayed_until_s = -math.inf

    def estimate_delay(self, arrival_s: float) -> float:
        """Record an arrival, and return how long the request may have waited in its client.

        The first request after a gap may be as old as the gap. A client that sends at twice its
        usual rate or more has caught up after the same time again.
        """
        interval_s = arrival_s - self._last_arrival_s
        if interval_s > 0:
            self._last_arrival_s = arrival_s
            gap_min_s = _GAP_FACTOR * self._mean_interval_s
            # After a longer gap, a delayed request is late whatever the box does.
            if gap_min_s < interval_s < self._deadline_s:
                self._delayed_until_s = max(self._delayed_until_s, arrival_s + interval_s)
            gain = min(1.0, interval_s / _TIME_CONSTANT_S)
            sample_s = min(interval_s, gap_min_s, self._deadline_s)
            self._mean_interval_s += gain * (sample_s - self._mean_interval_s)
        return max(0.0, self._delayed_until_s - arrival_s)
