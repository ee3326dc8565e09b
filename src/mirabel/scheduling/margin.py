"""The slack that a box leaves before each deadline, from the delays that it has measured.

The host is modelled as a periodic resource: a stall as long as the longest recent delay can begin
at any moment, and recurs at the median interval between such delays.
"""

import math
import statistics
from collections import deque

_GUARD_FRACTION = 0.04  # of the deadline, on top of the stalls
_FRACTION_MAX = 0.75
_STARVED_FRACTION = 0.3
# A delay counts in full for the hold time, which doubles whenever a similar delay follows.
_HOLD_MIN_S = 1.5
_HOLD_MAX_S = 6.0
_HALF_LIFE_S = 2.0
_SIMILAR_FRACTION = 0.5
# Each similar delay renews the hold, and moves the peak this part of the way towards itself.
_RENEWAL_GAIN = 0.01
_INTERVAL_COUNT = 5


class MarginEstimator:
    def __init__(self, margin_min_s: float, deadline_s: float) -> None:
        self.margin_s = self._margin_min_s = min(margin_min_s, deadline_s / 3)
        self.guard_s = _GUARD_FRACTION * deadline_s
        # Shorter delays cannot raise the margin, so callers need not record them.
        self.delay_min_s = max(0.0, self.margin_s - self.guard_s)
        self.period_s = math.inf  # of the stalls, if one request can meet several
        self.is_starved = False
        self._deadline_s = deadline_s
        self._peak_s = 0.0
        self._hold_s = _HOLD_MIN_S
        self._held_at_s = -math.inf
        self._intervals_s = deque[float](maxlen=_INTERVAL_COUNT)

    def record_delay(self, delay_s: float, now_s: float) -> None:
        """Record that something happened `delay_s` later than planned, whatever the cause."""
        interval_s, peak_s = now_s - self._held_at_s, self._get_peak(now_s)
        is_new_stall = delay_s < interval_s
        delay_s = min(delay_s, _FRACTION_MAX * self._deadline_s)
        if delay_s < _SIMILAR_FRACTION * peak_s:
            return
        if peak_s < _SIMILAR_FRACTION * delay_s:
            self._hold_s = _HOLD_MIN_S
            self._intervals_s.clear()
        elif is_new_stall:
            self._hold_s = min(2 * self._hold_s, _HOLD_MAX_S)
            self._intervals_s.append(interval_s)
            peak_s += _RENEWAL_GAIN * (delay_s - peak_s)
        self._peak_s, self._held_at_s = max(peak_s, delay_s), now_s

    def update_margin(self, row_duration_s: float, now_s: float) -> None:
        """The margin always leaves an idle box the time for one row of `row_duration_s`."""
        margin_max_s = min(
            _FRACTION_MAX * self._deadline_s, self._deadline_s - row_duration_s - self.guard_s
        )
        margin_s = min(self._get_peak(now_s) + self.guard_s, margin_max_s)
        self.margin_s = max(self._margin_min_s, margin_s)
        self.period_s = math.inf
        if len(self._intervals_s) > 1 and now_s - self._held_at_s < _HOLD_MIN_S:
            period_s = statistics.median_low(self._intervals_s)
            if period_s < self._deadline_s:
                self.period_s = max(period_s, self.margin_s + row_duration_s)
        is_wide = margin_s > _STARVED_FRACTION * self._deadline_s
        self.is_starved = is_wide or self.period_s < math.inf

    def compute_supply(self, interval_s: float) -> float:
        """Return the least running time in the next `interval_s`, if `period_s` is finite."""
        stall_s = self.margin_s - self.guard_s
        period_count, remainder_s = divmod(interval_s - self.guard_s, self.period_s)
        return period_count * (self.period_s - stall_s) + max(0.0, remainder_s - stall_s)

    def _get_peak(self, now_s: float) -> float:
        decay_s = max(0.0, now_s - self._held_at_s - self._hold_s)
        return self._peak_s * math.exp2(-decay_s / _HALF_LIFE_S)
