"""Drift-plus-penalty: how many refusals a box spends to leave compute for training.

A virtual queue holds the extra refusals beyond the allowed fraction of the offered rows:

    queue <- max(queue + extra refusals - fraction * offered, 0)

While a task drifts, the box minimises `rate * horizon * excess(u) + price * u / yield` over the
compute `u` that it frees, in rows of inference. `excess(u) = 1 / (1 / excess + u / scale)` is the
learning curve, and `price = 1 - error + queue / V` is the cost of a refusal. The inputs are the
box's answers, its labels and its idle time, and never the state of the trainer.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

from mirabel.scheduling.drift import DriftDetector
from mirabel.scheduling.settings import ServingSettings

# With nothing to learn, this fraction applies, and the queue holds its refusals of this long.
_BASE_FRACTION = 0.0007
_BASE_QUEUE_S = 20.0
_LEARNING_QUEUE_S = 600.0
_QUEUE_PRICE_MAX = 8.0  # `queue / V` when the queue is full
_HORIZON_S = 360.0
_CURVE_SCALE_ROWS = 600.0
_WAITING_YIELD_ROWS = 2.0  # per extra refusal
_RESERVING_YIELD_ROWS = 1.1
# A reservation is spread over this time, and limited to what the arriving labels can use.
_RESERVATION_S = 60.0
_ROWS_PER_LABEL = 6.0
_RESERVED_FRACTION_MAX = 0.3
_RESERVATION_GAIN = 0.7
_LABEL_TIME_CONSTANT_S = 15.0


class RefusalBudget:
    """The core adds to `extra_row_count` and `idle_row_count`, and reads the two decisions."""

    def __init__(self, settings: ServingSettings) -> None:
        self.extra_row_count = self.idle_row_count = 0.0
        self.may_wait = True
        # The fraction of this task's rows to refuse on purpose.
        self.reserved_fraction, self._reserved_task_index = 0.0, -1
        self._reservation_tokens = self._reserved_row_count = 0.0
        self._settings = settings
        self._important_task_indices: set[int] = set()
        self._queue_row_count = 0.0
        self._learning_queue_max = 0.0  # 0 while there is nothing to learn
        self._detectors: dict[int, DriftDetector] = {}
        self._label_counts: Counter[int] = Counter()
        self._wrong_counts: Counter[int] = Counter()
        self._labels_per_s = self._freed_row_count = 0.0

    def update_queue(self, offered_row_count: int, rows_per_s: float) -> None:
        fraction = _BASE_FRACTION
        if self._learning_queue_max:
            fraction = max(fraction, self._settings.learning_refusal_fraction)
        growth = self.extra_row_count - fraction * offered_row_count
        self._queue_row_count = max(0.0, self._queue_row_count + growth)
        self.extra_row_count = 0.0
        queue_max = max(self._learning_queue_max, _BASE_FRACTION * _BASE_QUEUE_S * rows_per_s)
        self.may_wait = self._queue_row_count <= queue_max

    def reserve_rows(self, task_indices: tuple[int, ...], row_count: int) -> bool:
        """Return whether these rows are among the evenly spaced ones that training displaces."""
        if task_indices != (self._reserved_task_index,):
            return False
        self._reservation_tokens += self.reserved_fraction * row_count
        if self._reservation_tokens < row_count:
            return False
        self._reservation_tokens -= row_count
        self._reserved_row_count += row_count
        return True

    def record_swap(self, importances: Sequence[float]) -> None:
        """Record a new model. Tasks above its least importance are never refused on purpose."""
        self._important_task_indices = {
            index for index, importance in enumerate(importances) if importance > min(importances)
        }
        self._freed_row_count = 0.0
        for detector in self._detectors.values():
            detector.record_swap()

    def record_labels(
        self,
        label_counts: Sequence[int],
        wrong_counts: Sequence[int],
        rates_per_s: Mapping[int, float],
        elapsed_s: float,
    ) -> None:
        """Decide for the next interval. The counts are per task, and cumulative."""
        label_count = 0
        for index in rates_per_s:
            new_count = label_counts[index] - self._label_counts[index]
            wrong_count = wrong_counts[index] - self._wrong_counts[index]
            self._label_counts[index] += new_count
            self._wrong_counts[index] += wrong_count
            detector = self._detectors.setdefault(index, DriftDetector())
            detector.record_labels(new_count, wrong_count, elapsed_s)
            label_count += new_count
        gain = -math.expm1(-elapsed_s / _LABEL_TIME_CONSTANT_S)
        self._labels_per_s += gain * (label_count / elapsed_s - self._labels_per_s)
        self._choose_spending(rates_per_s, self.idle_row_count / elapsed_s)
        # A reserved row that left no idle time took the place of another refusal.
        self.extra_row_count += min(self._reserved_row_count, self.idle_row_count)
        self.idle_row_count = self._reserved_row_count = 0.0

    def _choose_spending(self, rates_per_s: Mapping[int, float], idle_rows_per_s: float) -> None:
        detectors, settings = self._detectors, self._settings
        gains = {index: rate * detectors[index].excess ** 2 for index, rate in rates_per_s.items()}
        queue_max = settings.learning_refusal_fraction * _LEARNING_QUEUE_S
        queue_max *= sum(rates_per_s.values())
        previous_fraction, self.reserved_fraction = self.reserved_fraction, 0.0
        self._learning_queue_max = 0.0
        if not any(gains.values()):
            self._freed_row_count = 0.0
            return
        self._freed_row_count += self.idle_row_count
        if self._queue_row_count >= queue_max:
            return
        index = max(gains, key=gains.__getitem__)
        detector, rate = detectors[index], rates_per_s[index]
        price = 1 - detector.error + _QUEUE_PRICE_MAX * self._queue_row_count / queue_max

        def count_missing_rows(yield_rows: float) -> float:
            root = math.sqrt(rate * _HORIZON_S * yield_rows / (_CURVE_SCALE_ROWS * price))
            return _CURVE_SCALE_ROWS * (root - 1 / detector.excess) - self._freed_row_count

        if count_missing_rows(_WAITING_YIELD_ROWS) > 0:
            self._learning_queue_max = queue_max
        if settings.reserve_training and index not in self._important_task_indices:
            needed_rows_per_s = min(
                count_missing_rows(_RESERVING_YIELD_ROWS) / _RESERVATION_S,
                _ROWS_PER_LABEL * self._labels_per_s,
            )
            if needed_rows_per_s > 0:
                step = _RESERVATION_GAIN * (needed_rows_per_s - idle_rows_per_s) / rate
                fraction = min(max(0.0, previous_fraction + step), _RESERVED_FRACTION_MAX)
                self.reserved_fraction, self._reserved_task_index = fraction, index
