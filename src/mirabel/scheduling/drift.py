"""Detect from a box's own labels that one task's error has risen above its long-run level."""

import math

_RECENT_TIME_CONSTANT_S = 20.0
_RECENT_LABEL_COUNT_MIN = 30.0  # the recent counts do not decay below this
_SWAP_LABEL_COUNT = 10.0  # the weight that the labels of the previous model keep
_PRIOR_ERROR = 0.2
_PRIOR_LABEL_COUNT = 10.0
_BASELINE_LABEL_COUNT_MAX = 2000.0
# An error that training cannot lower becomes the baseline with this time constant.
_BASELINE_TIME_CONSTANT_S = 1800.0
_RISE_MIN = 0.1
_STANDARD_ERROR_COUNT = 3.0
# Training on a new scene ends this far below the old error.
_GAIN_BELOW_BASELINE = 0.05
_EXCESS_MIN = 0.02


class DriftDetector:
    def __init__(self) -> None:
        self.error = self._baseline = _PRIOR_ERROR
        self.excess = 0.0  # the error that training could remove; 0 without a drift
        self._label_count = self._wrong_count = 0.0
        self._baseline_label_count = _PRIOR_LABEL_COUNT

    def record_labels(self, label_count: int, wrong_count: int, elapsed_s: float) -> None:
        decayed_count = self._label_count * math.exp(-elapsed_s / _RECENT_TIME_CONSTANT_S)
        self._reduce_counts(max(decayed_count, _RECENT_LABEL_COUNT_MIN))
        self._label_count += label_count
        self._wrong_count += wrong_count
        baseline = self._baseline
        self.error = (self._wrong_count + baseline) / (self._label_count + 1)
        rise = self.error - baseline
        if self.excess:
            self._baseline += rise * min(1.0, elapsed_s / _BASELINE_TIME_CONSTANT_S)
        else:
            variance = max(baseline * (1 - baseline), 0.05)
            variance *= 1 / (self._label_count + 1) + 1 / self._baseline_label_count
            if rise <= max(_RISE_MIN, _STANDARD_ERROR_COUNT * math.sqrt(variance)):
                return
        excess = rise + _GAIN_BELOW_BASELINE
        self.excess = excess if excess >= _EXCESS_MIN else 0.0

    def record_swap(self) -> None:
        self._reduce_counts(_SWAP_LABEL_COUNT)

    def _reduce_counts(self, label_count_max: float) -> None:
        """Without a drift, the labels that leave the recent counts enter the baseline."""
        removed_count = self._label_count - label_count_max
        if removed_count <= 0:
            return
        error = self._wrong_count / self._label_count
        self._label_count, self._wrong_count = label_count_max, error * label_count_max
        if not self.excess:
            total_count = self._baseline_label_count + removed_count
            self._baseline += (error - self._baseline) * removed_count / total_count
            self._baseline_label_count = min(total_count, _BASELINE_LABEL_COUNT_MAX)
