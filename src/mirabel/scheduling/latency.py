"""A measured model of batch duration: `overhead_s + row_s * row_count`.

Calibration fits the line. Every batch then yields a slowdown, its duration divided by the
calibrated one, and the line is scaled by the median of the recent slowdowns. A single slow batch is
a stall, which the margin covers. The decoding of images has its own slowdown: cold caches make a
small model's batch many times slower, and a decoder hardly at all.
"""

import statistics
from collections import deque
from collections.abc import Callable

_CALIBRATION_REPEAT_COUNT = 3
_CALIBRATION_BATCH_S = 0.015  # batch sizes grow until one takes this long
_SAMPLE_COUNT = 5
_WORKER_GAIN, _WORKER_SLOWDOWN_MAX = 0.15, 2.5  # the second is relative to the median


class LatencyModel:
    def __init__(self, overhead_s: float, row_s: float, worker_count: int = 1) -> None:
        self.worker_count = worker_count  # so many batches run at once, each at this speed
        self.overhead_s = self.calibrated_overhead_s = overhead_s
        self.row_s = self.calibrated_row_s = row_s
        self._slowdowns = deque([1.0] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._mean_slowdown = 1.0  # only with several workers
        self.decode_slowdown, self._decode_slowdowns = 1.0, self._slowdowns.copy()

    def predict_work(self, row_count: float, decode_s: float = 0.0) -> float:
        """Return the time that rows, whose decoding is predicted to take `decode_s`, add."""
        return self.row_s * row_count + self.decode_slowdown * decode_s

    def predict_duration(self, row_count: float, decode_s: float = 0.0) -> float:
        return self.overhead_s + self.row_s * row_count + self.decode_slowdown * decode_s

    def record_decoding(self, predicted_s: float, actual_s: float) -> None:
        """Call this for every batch, so that a slowdown which refuses all images is forgotten."""
        if not predicted_s and self.decode_slowdown == 1.0:
            self._decode_slowdowns.append(1.0)  # which cannot raise the median
            return
        self._decode_slowdowns.append(max(1.0, actual_s / predicted_s) if predicted_s else 1.0)
        self.decode_slowdown = sorted(self._decode_slowdowns)[_SAMPLE_COUNT // 2]

    def confirm_estimates(self) -> None:
        """Record a batch that had nothing to decode, and took as long as predicted."""
        self._slowdowns.append(self.row_s / self.calibrated_row_s)
        if self.decode_slowdown == 1.0:  # as `record_decoding`, without a call for each batch
            self._decode_slowdowns.append(1.0)
        else:
            self.record_decoding(0.0, 0.0)

    def get_shortest_duration(self, row_count: int) -> float:
        """Return the duration at the calibrated speed, or at the present one if that is faster."""
        calibrated_s = self.calibrated_overhead_s + self.calibrated_row_s * row_count
        return min(calibrated_s, self.predict_duration(row_count))

    def record_batch(
        self, row_count: int, duration_s: float, wake_s: float, deadline_s: float
    ) -> None:
        """`wake_s` passed between its end and its replies, and is expected after the next too.

        A batch that took longer than `deadline_s` sets the estimate by itself.
        """
        calibrated_s = self.calibrated_overhead_s + self.calibrated_row_s * row_count
        weight = _SAMPLE_COUNT // 2 + 1 if duration_s > deadline_s else 1
        self._slowdowns.extend([duration_s / calibrated_s] * weight)
        slowdown = sorted(self._slowdowns)[_SAMPLE_COUNT // 2]
        if self.worker_count > 1:
            # The worker that shares its core with the event loop is slower, and a median omits it.
            sample = min(self._slowdowns[-1], _WORKER_SLOWDOWN_MAX * slowdown)
            self._mean_slowdown += _WORKER_GAIN * (sample - self._mean_slowdown)
            self._mean_slowdown = min(self._mean_slowdown, _WORKER_SLOWDOWN_MAX * slowdown)
            slowdown = max(slowdown, self._mean_slowdown)
        self.overhead_s = self.calibrated_overhead_s * slowdown + wake_s
        self.row_s = self.calibrated_row_s * slowdown


def calibrate_latency(
    measure_batch: Callable[[int], float],
    deadline_s: float,
    batch_rows_max: int,
    read_cpu_time: Callable[[], float] = lambda: 0.0,
) -> LatencyModel:
    """Fit the line to `measure_batch(row_count)`, which runs a batch and returns its duration.

    A metered batch takes the longer of two lines, the meter's and the CPU's. Given `read_cpu_time`,
    the result has the steeper slope, and so lies above both.
    """

    def measure_times(row_count: int) -> tuple[float, float]:
        cpu_before_s = read_cpu_time()
        return measure_batch(row_count), read_cpu_time() - cpu_before_s

    row_counts: list[int] = []
    durations_s: list[float] = []
    row_count = 1
    while True:
        row_counts.append(row_count)
        times_s = [measure_times(row_count) for _ in range(_CALIBRATION_REPEAT_COUNT)]
        duration_s, cpu_s = map(min, zip(*times_s, strict=True))
        durations_s.append(duration_s)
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
        max(0.05 * duration_s, min(cpu_s, duration_s)) / row_count,
    )
    residuals_s = (s - row_s * count for count, s in zip(row_counts, durations_s, strict=True))
    return LatencyModel(max(0.0, *residuals_s), row_s)
