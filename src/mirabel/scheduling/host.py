"""What the host gives the server, from the delays and the run-queue time that it has measured.

A stall as long as the longest recent delay can begin at any moment, and recurs at the median
interval between such delays. Only regular stalls, as under a CPU quota, have a known phase.
"""

import math
import statistics
from collections import deque

# These are fractions of the deadline.
_GUARD_FRACTION = 0.04  # the margin exceeds the stalls by this much
_MARGIN_FRACTION_MAX = 0.75
_SEVERE_FRACTION = 0.3

# A delay counts in full for the hold time, which doubles whenever a similar delay follows.
_HOLD_MIN_S = 1.5
_HOLD_MAX_S = 6.0
_HALF_LIFE_S = 2.0
_SIMILAR_FRACTION = 0.5
_DELAY_COUNT = 16  # the peak is the longest of so many similar delays
_INTERVAL_COUNT = 5
_QUEUE_TAIL_FACTOR = 1.3  # the next wait in a run queue may well be longer than the last ones
# The mean lateness of a timer measures the load on the CPU. One stall barely moves it.
_LATENESS_MAX_S = 0.004
_LATENESS_GAIN = 0.05
_PACING_FACTOR = 160.0  # from that mean to the interval between batches
_STALL_PACING_FACTOR = 1.2  # from the margin, after a stall in the run queue


class HostModel:
    def __init__(self, margin_min_s: float, deadline_s: float, is_shared: bool) -> None:
        self.margin_s = self._margin_min_s = min(margin_min_s, deadline_s / 3)
        self.guard_s = _GUARD_FRACTION * deadline_s
        # Shorter delays cannot raise the margin, so callers need not record them.
        self.delay_min_s = max(self.guard_s, self.margin_s - self.guard_s)
        # After a long stall, one of these holds: it was spent in the run queue, or it was not.
        self.is_contended = self.is_stopping = False
        self.is_asynchronous = False  # a running batch needs no CPU time
        self.unexplained_s = 0.0  # the stalls since the last `record_run_queue`
        self._was_queued = False
        # Watching for stops costs CPU time, so a box that shares its host waits for a second one.
        self._interval_count_min = int(is_shared)
        self.lateness_floor_s = 0.0  # the mean lateness of a timer on a CPU that is not overloaded
        self._lateness_s = 0.0
        self._deadline_s = deadline_s
        self._peak_s = 0.0
        self._hold_s = _HOLD_MIN_S
        self._stalled_at_s = self._running_until_s = -math.inf
        self._delays_s = deque[float](maxlen=_DELAY_COUNT)
        self._intervals_s = deque[float](maxlen=_INTERVAL_COUNT)
        self._period_s = math.inf

    def record_delay(self, delay_s: float, now_s: float) -> None:
        """Record that something happened `delay_s` later than planned, whatever the cause."""
        interval_s, peak_s = now_s - self._stalled_at_s, self._get_peak(now_s)
        is_new_stall = delay_s < interval_s
        delay_s = min(delay_s, _MARGIN_FRACTION_MAX * self._deadline_s)
        if delay_s < _SIMILAR_FRACTION * peak_s:
            return
        if peak_s < _SIMILAR_FRACTION * delay_s:
            self._hold_s, self._stalled_at_s = _HOLD_MIN_S, now_s
            self._intervals_s.clear()
            self._delays_s.clear()
        elif is_new_stall:
            self._hold_s, self._stalled_at_s = min(2 * self._hold_s, _HOLD_MAX_S), now_s
            self._intervals_s.append(interval_s)
        else:  # another effect of the last stall
            delay_s = max(delay_s, self._delays_s.pop())
        self._delays_s.append(delay_s)
        if is_new_stall:
            self.unexplained_s += delay_s
        self._peak_s = min(max(self._delays_s), max(peak_s, delay_s))

    def record_run_queue(self, queued_s: float) -> None:
        """Record the time for which the server has waited for a CPU since the last call."""
        if self.unexplained_s:
            self._was_queued, self.unexplained_s = queued_s > self.unexplained_s / 2, 0.0

    def record_lateness(self, lateness_s: float) -> None:
        excess_s = min(lateness_s - self.lateness_floor_s, _LATENESS_MAX_S)
        self._lateness_s += _LATENESS_GAIN * (excess_s - self._lateness_s)

    def get_batch_interval(self) -> float:
        """Return how far apart batches should start, so that the load on the CPU falls."""
        if self.is_stopping:
            return 0.0
        stall_interval_s = _STALL_PACING_FACTOR * self.margin_s if self.is_contended else 0.0
        return max(_PACING_FACTOR * self._lateness_s, stall_interval_s)

    def update_margin(self, row_duration_s: float, now_s: float) -> None:
        """The margin always leaves an idle box the time for one row of `row_duration_s`."""
        deadline_s, intervals_s = self._deadline_s, self._intervals_s
        is_recent = now_s - self._stalled_at_s < _HOLD_MIN_S and not self._was_queued
        is_periodic = is_recent and len(intervals_s) > 1
        jitter_s = max(intervals_s) - min(intervals_s) if is_periodic else math.inf
        is_regular = jitter_s < 2 * self.guard_s
        peak_s = self._get_peak(now_s) * (_QUEUE_TAIL_FACTOR if self._was_queued else 1.0)
        if is_regular:
            peak_s = max(self._delays_s[-1], self._delays_s[-2]) + jitter_s / 2
        margin_s = peak_s + self.guard_s
        margin_max_s = deadline_s - row_duration_s - self.guard_s
        self.margin_s = max(
            self._margin_min_s, min(margin_s, margin_max_s, _MARGIN_FRACTION_MAX * deadline_s)
        )
        period_s = statistics.median_low(intervals_s) if is_periodic else math.inf
        self._period_s = max(period_s, self.margin_s + row_duration_s)
        self._running_until_s = -math.inf
        if is_regular:
            self._running_until_s = self._stalled_at_s + period_s - margin_s
        is_severe = margin_s > _SEVERE_FRACTION * deadline_s or self._period_s < deadline_s
        self.is_stopping = is_severe and is_recent and len(intervals_s) >= self._interval_count_min
        self.is_contended = self._was_queued and margin_s > self._margin_min_s

    def compute_due_time(
        self, deadline_s: float, timeout_s: float, now_s: float, batch_start_s: float = math.inf
    ) -> float:
        """Return by when a plan without stalls must finish a request to meet `deadline_s`.

        The margin is in proportion to `timeout_s`. On an asynchronous device, a batch that
        starts before a stall, at `batch_start_s`, continues during it.
        """
        scale = timeout_s / self._deadline_s
        if not self.is_stopping:
            return deadline_s - scale * self.margin_s
        # The supply bound of a periodic resource, from the earliest start of the next stall.
        is_regular = self._running_until_s > -math.inf  # the stall is certain, and its guard is not
        stall_s = self.margin_s - (1 - scale) * (self.guard_s if is_regular else self.margin_s)
        start_s = max(now_s, self._running_until_s + self.margin_s - stall_s)
        period_s = min(self._period_s, self._deadline_s)
        period_count, remainder_s = divmod(max(0.0, deadline_s - start_s), period_s)
        supply_s = period_count * max(0.0, period_s - stall_s) + max(0.0, remainder_s - stall_s)
        resume_s = self._running_until_s + self.margin_s
        if (
            self.is_asynchronous
            and batch_start_s <= self._running_until_s
            and resume_s + self.guard_s < deadline_s
        ):
            supply_s = max(supply_s, resume_s - start_s)
        return min(start_s + supply_s, deadline_s - scale * self._margin_min_s)

    def _get_peak(self, now_s: float) -> float:
        decay_s = max(0.0, now_s - self._stalled_at_s - self._hold_s)
        return self._peak_s * math.exp2(-decay_s / _HALF_LIFE_S)
