"""How much slack the scheduler leaves, given the offered load and the host's timer lateness."""

import math
from typing import NamedTuple

from mirabel.scheduling.fairness import TaskLoad
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings

# A box is busy once batches of one row would occupy this fraction of the device.
_BUSY_UTILIZATION = 0.5
# With less overhead per batch, waiting saves too little to justify the added latency.
_LAZY_OVERHEAD_MIN_S = 0.0005
# A new batch needs room for the smallest size that sustains the offered rate, up to this fraction
# of the admission window.
_PROTECTION_FRACTION_MAX = 0.5
# Under overload, tasks without priority leave this fraction of the window to those with it.
_PRIORITY_RESERVE_FRACTION = 0.05

# Stalls have a heavy tail, so the margin is a multiple of the longest recent one.
_LATENESS_FACTOR = 2.5
_LATENESS_HALF_LIFE_S = 30.0
_MARGIN_FRACTION_MAX = 0.3  # of the deadline
# Among hundreds of boxes, some meet a long stall before any shorter one has warned them.
_SHARED_HOST_MARGIN_FACTOR = 1.5
# On a shared host, a lazy batch is planned to finish by this fraction of the deadline. The rest
# absorbs a pause. Lower values cost CPU time, and on a busy box training too: journal/stalls.md.
_SHARED_HOST_BUSY_FRACTION = 0.55
_SHARED_HOST_QUIET_FRACTION = 0.5
_LATENESS_GAIN = 0.02
# A higher mean lateness shows that the host is short of CPU time. A batch costs the host far more
# than a row does, so every box then spreads its batches over this fraction of the deadline.
_CONTENDED_LATENESS_S = 0.0015
_CONTENDED_DEADLINE_FRACTION = 0.65


class Margins(NamedTuple):
    is_lazy: bool = False
    is_contended: bool = False
    safety_s: float = 0.0  # between an admitted request's planned finish and its deadline
    headroom_s: float = 0.0  # a lazy batch is planned to finish this much earlier still
    protected_s: float = 0.0  # the room that a new batch needs
    protected_max_s: float = 0.0
    reserve_s: float = 0.0  # the room in each batch that only priority tasks may use


class MarginEstimator:
    def __init__(self, settings: ServingSettings, deadline_s: float, latency: LatencyModel) -> None:
        self._settings = settings
        self._deadline_s = deadline_s
        self._latency = latency
        self.may_wait = settings.batching == "lazy" and latency.overhead_s >= _LAZY_OVERHEAD_MIN_S
        self._mean_lateness_s = 0.0
        self._peak_lateness_s = 0.0  # since the last update
        self._base_margin_s = get_base_margin(settings, deadline_s)
        self._adaptive_margin_s = 0.0
        self._updated_at_s = -math.inf

    def record_lateness(self, lateness_s: float) -> None:
        if lateness_s < self._deadline_s:  # anything longer is a pause, which no margin covers
            sample_s = min(lateness_s, 10 * _CONTENDED_LATENESS_S)  # one stall is not contention
            self._mean_lateness_s += _LATENESS_GAIN * (sample_s - self._mean_lateness_s)
            if lateness_s > self._peak_lateness_s:
                self._peak_lateness_s = lateness_s

    def update_margins(self, load: TaskLoad, overlapped_at_s: float, now_s: float) -> Margins:
        """Update `load` too. `overlapped_at_s` is when a request last found another in the box."""
        overhead_s, row_s = self._latency.overhead_s, self._latency.row_s
        safety_s = self._update_safety_margin(now_s)
        window_s = self._deadline_s - safety_s
        # At capacity, one batch fills while the previous one runs, so each takes half the window.
        row_count = min(
            max(1.0, (window_s / 2 - overhead_s) / row_s), self._settings.batch_rows_max
        )
        capacity_rows_per_s = row_count / (overhead_s + row_count * row_s)
        load.update(capacity_rows_per_s, now_s)
        rate = load.rows_per_s

        # A client that waits for each reply never overlaps requests, and gains nothing by a delay.
        is_busy = (
            rate * (overhead_s + row_s) >= _BUSY_UTILIZATION and now_s - overlapped_at_s < window_s
        )
        is_contended = self._settings.shared_host or self._mean_lateness_s > _CONTENDED_LATENESS_S
        headroom_s = self._compute_headroom(load, window_s, is_busy, is_contended)

        spare_fraction = 1.0 - rate * row_s
        sustaining_rows = rate * overhead_s / spare_fraction if spare_fraction > 0 else math.inf
        protected_max_s = _PROTECTION_FRACTION_MAX * window_s
        return Margins(
            self.may_wait and (is_busy or is_contended),
            is_contended,
            safety_s,
            headroom_s,
            min(overhead_s + sustaining_rows * row_s, protected_max_s),
            protected_max_s,
            _PRIORITY_RESERVE_FRACTION * window_s if rate > capacity_rows_per_s else 0.0,
        )

    def _compute_headroom(
        self, load: TaskLoad, window_s: float, is_busy: bool, is_contended: bool
    ) -> float:
        headroom_s = self._settings.headroom_ms / 1000
        if self._settings.shared_host:
            fraction = _SHARED_HOST_BUSY_FRACTION if is_busy else _SHARED_HOST_QUIET_FRACTION
            return max(headroom_s, window_s - fraction * self._deadline_s)
        # Waiting uses up room that a burst might need, so refusals make batches start earlier.
        burst_fraction = min(1.0, load.refused_fraction / self._settings.lazy_refusal_fraction_max)
        headroom_s += burst_fraction * window_s
        if not is_contended:
            return headroom_s
        contended_headroom_s = window_s - _CONTENDED_DEADLINE_FRACTION * self._deadline_s
        return min(headroom_s, contended_headroom_s) if is_busy else contended_headroom_s

    def _update_safety_margin(self, now_s: float) -> float:
        decay = math.exp2((self._updated_at_s - now_s) / _LATENESS_HALF_LIFE_S)
        self._adaptive_margin_s = min(
            max(decay * self._adaptive_margin_s, _LATENESS_FACTOR * self._peak_lateness_s),
            _MARGIN_FRACTION_MAX * self._deadline_s,
        )
        self._peak_lateness_s, self._updated_at_s = 0.0, now_s
        return max(self._base_margin_s, self._adaptive_margin_s)


def get_base_margin(settings: ServingSettings, deadline_s: float) -> float:
    factor = _SHARED_HOST_MARGIN_FACTOR if settings.shared_host else 1.0
    return min(factor * settings.safety_margin_ms / 1000, deadline_s / 3)
