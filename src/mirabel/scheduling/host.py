"""The margin that a box leaves for stalls, from the stalls that it has just had.

The only state is the stalls of the last `_MEMORY_S` and the recent waits for a CPU, so nothing
outlasts its cause for long.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

_MEMORY_S = 1.25  # covers a stall that recurs every second
# These are fractions of the deadline.
_GUARD_FRACTION = 0.04  # the margin exceeds the longest stall by this much
_MARGIN_FRACTION_MAX = 0.75
_LONG_STALL_FRACTION = 0.3
_SPARSE_GAP_FRACTION = 0.75  # denser stops each add a guard, and leave no time for more
_QUEUE_TAIL_FACTOR = 1.3  # the next wait in a run queue may well be longer than the last ones
_CROWDING_TIME_CONSTANT_S = 0.5
_CROWDING_MAX = 5.0  # of one sample, so that one stall refuses nothing
# While this part of the cores is spare, waits come from stalls or bursts, which shedding cannot
# prevent. They then count only so much, so that a box sheds only if nearly all of them are long.
_SPARE_FRACTION_MIN, _SPARE_CROWDING_FACTOR = 0.06, 0.25
# The kernel counts in ticks of 10 ms, and a full host has little time for the measurement.
_SPARE_INTERVAL_S, _FULL_INTERVAL_S = 0.4, 1.0
# A shared host's margin grows by this part while waits of over `guard_s` recur within this time.
_WAIT_MARGIN_FRACTION, _WAIT_MEMORY_S = 0.5, 3.0
_READING_COUNT = 8  # one wait can be reported several times


class _Stall(NamedTuple):
    start_s: float
    end_s: float
    previous_end_s: float  # minus infinity if no earlier stall was remembered


class HostModel:
    def __init__(
        self,
        margin_min_s: float,
        deadline_s: float,
        is_shared: bool,
        measure_queue_wait: Callable[[], float],
    ) -> None:
        """`measure_queue_wait` returns the time spent in the run queue since its last call.

        Timing stops costs CPU time, so with `is_shared` that needs long stops that have recurred.
        """
        self.margin_s = self.margin_min_s = min(margin_min_s, deadline_s / 3)
        self.guard_s = _GUARD_FRACTION * deadline_s
        # Shorter delays cannot raise the margin, so callers need not record them.
        self.stall_min_s = max(self.guard_s, self.margin_s - self.guard_s)
        # The last stall was spent in the run queue, or else the process was stopped.
        self.is_contended = self.is_stopping = False
        self.has_recent_stop = False  # even a single one, which a shared host's margin ignores
        self.crowded_wait_s = math.inf  # the mean wait for a CPU on a host that is nearly full
        # Returns the part of the cores' time since its last call that servers could have used.
        self.measure_spare_fraction: Callable[[], float] = lambda: 0.0
        self._has_spare_time, self._spare_valid_until_s = False, -math.inf
        self._crowding, self._woken_at_s = 0.0, -math.inf
        self.wait_margin_s, self._long_wait_at_s = 0.0, -math.inf  # a part of `margin_s`
        self._long_crowding = 0.0  # the part of it from waits over `stall_min_s`
        self._queue_waits = deque[tuple[float, float]](maxlen=_READING_COUNT)  # times and values
        self._deadline_s = deadline_s
        self._is_shared = is_shared
        self.measure_queue_wait = measure_queue_wait
        self._stalls = deque[_Stall]()
        self._was_queued = False
        self._period_s = math.inf
        self._jitter_s = 0.0  # what ordinary delays add to a periodic stop, beyond `guard_s`
        self._running_until_s = -math.inf  # no stall is expected before this

    def record_stall(self, start_s: float, end_s: float, is_queued: bool = False) -> None:
        """Call `update_margin` next. Reports that overlap are effects of one stall.

        `is_queued` states that the process ran meanwhile, so that only one of its threads waited.
        """
        stalls = self._stalls
        self._forget_stalls(start_s)
        if stalls and start_s < stalls[-1].end_s:
            stalls[-1] = stalls[-1]._replace(start_s=min(start_s, stalls[-1].start_s))
        else:
            stalls.append(_Stall(start_s, end_s, stalls[-1].end_s if stalls else -math.inf))
            wait_s = self._read_queue_wait(start_s, end_s)
            self._was_queued = is_queued or wait_s > (end_s - start_s) / 2

    def record_lateness(self, lateness_s: float, now_s: float) -> float:
        """Return the recent mean run-queue time of a timer, as a multiple of `crowded_wait_s`.

        While the cores have spare time, waits that the margin covers count for less.
        """
        elapsed_s, self._woken_at_s = now_s - self._woken_at_s, now_s
        if elapsed_s > self._deadline_s / 2:
            elapsed_s = self._deadline_s / 2
        gain = elapsed_s / _CROWDING_TIME_CONSTANT_S
        self._crowding *= 1 - gain
        self._long_crowding *= 1 - gain
        if lateness_s > self.crowded_wait_s:  # only the part in the run queue is due to the load
            wait_s = min(lateness_s, self._read_queue_wait(now_s - lateness_s, now_s))
            increase = gain * min(wait_s / self.crowded_wait_s, _CROWDING_MAX)
            self._crowding += increase
            if wait_s > self.guard_s:
                self._record_long_wait(now_s)
            if wait_s > self.stall_min_s:
                self._long_crowding += increase
        if self._crowding <= 1.0:
            return self._crowding
        if now_s > self._spare_valid_until_s:
            self._has_spare_time = self.measure_spare_fraction() > _SPARE_FRACTION_MIN
            interval_s = _SPARE_INTERVAL_S if self._has_spare_time else _FULL_INTERVAL_S
            self._spare_valid_until_s = now_s + interval_s
        if self._has_spare_time:
            return max(self._long_crowding, _SPARE_CROWDING_FACTOR * self._crowding)
        return self._crowding

    def update_margin(self, row_duration_s: float, now_s: float) -> None:
        """The margin always leaves an idle box the time for one row of `row_duration_s`."""
        self._forget_stalls(now_s)
        self._read_queue_wait(now_s, now_s)  # so that these waits do not count for a later stall
        stalls, deadline_s = self._stalls, self._deadline_s
        if now_s - self._long_wait_at_s > _WAIT_MEMORY_S:
            self.wait_margin_s = 0.0
        self.has_recent_stop = bool(stalls) and not self._was_queued
        recurred = [stall for stall in stalls if stall.previous_end_s > -math.inf]
        if not stalls or (self._is_shared and (self._was_queued or not recurred)):
            self.margin_s = self.margin_min_s + self.wait_margin_s
            self.is_contended = self.is_stopping = False
            return
        stall_s = max(stall.end_s - stall.start_s for stall in stalls)
        margin_s = stall_s * (_QUEUE_TAIL_FACTOR if self._was_queued else 1.0) + self.guard_s
        margin_max_s = deadline_s - row_duration_s - self.guard_s
        margin_s = min(margin_s, margin_max_s, _MARGIN_FRACTION_MAX * deadline_s)
        self.margin_s = max(margin_s, self.margin_min_s + self.wait_margin_s)
        self._period_s, self._running_until_s = deadline_s, -math.inf
        self._jitter_s = 0.0
        if len(recurred) > 1:
            period_s = statistics.median_low(item.end_s - item.previous_end_s for item in recurred)
            if period_s - stall_s > _SPARSE_GAP_FRACTION * deadline_s:
                jitter_s = min(self.margin_min_s - self.guard_s, margin_max_s - self.margin_s)
                self._jitter_s = max(0.0, jitter_s)
            # A burst of stalls that has ended is not periodic.
            period_min_s = max(self.margin_s + row_duration_s, now_s - stalls[-1].end_s)
            self._period_s = min(max(period_s, period_min_s), deadline_s)
            run_s = min(stall.start_s - stall.previous_end_s for stall in recurred)
            self._running_until_s = stalls[-1].end_s + min(run_s, period_s - self.margin_s)
        is_severe = not self._is_shared or margin_s > _LONG_STALL_FRACTION * deadline_s
        self.is_contended, self.is_stopping = self._was_queued, is_severe and not self._was_queued

    def compute_margin(self, deadline_s: float, now_s: float, is_replaying: bool = False) -> float:
        """Return how much of the time from `now_s` to `deadline_s` stalls may take."""
        if not self.is_stopping:
            return self.margin_s
        # The supply bound of a periodic resource, from the earliest start of the next stall.
        exposed_s = max(0.0, deadline_s - max(now_s, self._running_until_s))
        period_count, remainder_s = divmod(exposed_s, self._period_s)
        stalled_s = period_count * self.margin_s + min(remainder_s, self.margin_s)
        # A replayed device works through stalls, so only one of them can delay a reply.
        margin_s = min(stalled_s, self.margin_s) if is_replaying else stalled_s
        return max(margin_s + self._jitter_s, self.margin_min_s)

    def _record_long_wait(self, now_s: float) -> None:
        """Such waits add up when they recur. A full host cannot afford the smaller batches."""
        if not self._has_spare_time and now_s < self._spare_valid_until_s + _FULL_INTERVAL_S:
            self._long_wait_at_s = -math.inf
            return
        if now_s - self._long_wait_at_s < _WAIT_MEMORY_S:
            self.wait_margin_s = _WAIT_MARGIN_FRACTION * self.margin_min_s
            self.margin_s = max(self.margin_s, self.margin_min_s + self.wait_margin_s)
        self._long_wait_at_s = now_s

    def _read_queue_wait(self, start_s: float, now_s: float) -> float:
        """Return the run-queue time since the last reading before `start_s`."""
        if wait_s := self.measure_queue_wait():
            self._queue_waits.append((now_s, wait_s))
        return sum([wait_s for time_s, wait_s in self._queue_waits if time_s > start_s])

    def _forget_stalls(self, now_s: float) -> None:
        while self._stalls and now_s - self._stalls[0].end_s > _MEMORY_S:
            self._stalls.popleft()
