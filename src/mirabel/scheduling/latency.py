"""A measured model of batch duration: `overhead_s + row_s * row_count`.

Calibration fits the line. Every batch then yields a slowdown, its duration divided by the
calibrated one, and the line is scaled by a high percentile of the recent slowdowns.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable

_CALIBRATION_REPEAT_COUNT = 3
_CALIBRATION_BATCH_S = 0.015  # batch sizes grow until one takes this long
_SAMPLE_COUNT_MAX = 16  # the second largest of 16 samples is about the 90th percentile
_SAMPLE_AGE_MAX_S = 2.0
# One preemption can multiply the duration of a shorter batch without any change in speed.
_RELIABLE_DURATION_S = 0.004


class LatencyModel:
    def __init__(self, overhead_s: float, row_s: float) -> None:
        self.overhead_s = self._calibrated_overhead_s = overhead_s
        self.row_s = self._calibrated_row_s = row_s
        self.slowdown = 1.0
        self.measured_at_s = -math.inf
        self._slowdowns: deque[float] = deque(maxlen=_SAMPLE_COUNT_MAX)
        self._sample_times_s: deque[float] = deque(maxlen=_SAMPLE_COUNT_MAX)

    def predict_duration(self, row_count: float) -> float:
        return self.overhead_s + self.row_s * row_count

    def record_batch(self, row_count: int, duration_s: float, now_s: float) -> None:
        slowdowns, times_s = self._slowdowns, self._sample_times_s
        while times_s and times_s[0] < now_s - _SAMPLE_AGE_MAX_S:
            times_s.popleft()
            slowdowns.popleft()
        calibrated_s = self._calibrated_overhead_s + self._calibrated_row_s * row_count
        is_reliable = calibrated_s * self.slowdown >= _RELIABLE_DURATION_S
        latest = duration_s / calibrated_s
        if not is_reliable:
            latest = min(latest, 2 * self.slowdown)
        slowdowns.append(latest)
        times_s.append(now_s)
        percentile = sorted(slowdowns)[-2] if len(slowdowns) > 1 else latest
        self.slowdown = max(percentile, latest) if is_reliable else percentile
        self.overhead_s = self._calibrated_overhead_s * self.slowdown
        self.row_s = self._calibrated_row_s * self.slowdown
        self.measured_at_s = now_s


def calibrate_latency(
    measure_batch: Callable[[int], float], deadline_s: float, batch_rows_max: int
) -> LatencyModel:
    """Fit the line to `measure_batch(row_count)`, which runs a batch and returns its duration."""
    row_counts: list[int] = []
    durations_s: list[float] = []
    row_count = 1
    while True:
        row_counts.append(row_count)
        durations_s.append(min(measure_batch(row_count) for _ in range(_CALIBRATION_REPEAT_COUNT)))
        if row_count == batch_rows_max or durations_s[-1] > deadline_s:
            break
        if row_count > 1 and durations_s[-1] > _CALIBRATION_BATCH_S:
            break
        row_count = min(4 * row_count, batch_rows_max)
    if len(row_counts) == 1:
        return LatencyModel(0.0, durations_s[0])
    # Noise can flatten the slope, and a slope of zero would admit any number of rows.
    row_s = max(
        statistics.linear_regression(row_counts, durations_s).slope,
        0.05 * durations_s[-1] / row_counts[-1],
    )
    residuals_s = (s - row_s * count for count, s in zip(row_counts, durations_s, strict=True))
    return LatencyModel(max(0.0, *residuals_s), row_s)
