"""Percentiles of durations in constant memory."""

import numpy as np
from numpy.typing import NDArray

# Bins are logarithmic and 0.4% wide, from 1 microsecond to the largest 32-bit value.
_BINS_PER_LOG_UNIT = 250
_BIN_COUNT = int(np.log(2.0**32) * _BINS_PER_LOG_UNIT) + 2


class DurationHistogram:
    def __init__(self) -> None:
        self.counts = np.zeros(_BIN_COUNT, np.int64)
        self.max_ms = 0.0

    def add_durations(self, durations_us: NDArray[np.uint32]) -> None:
        if len(durations_us):
            logarithms = np.log(np.maximum(durations_us, 1).astype(np.float32))
            bins = np.ceil(logarithms * _BINS_PER_LOG_UNIT).astype(np.intp)
            self.counts += np.bincount(bins, minlength=_BIN_COUNT)
            self.max_ms = max(self.max_ms, int(durations_us.max()) / 1000)

    def compute_percentile_ms(self, percent: float) -> float:
        """Return the upper edge of the percentile's bin, or 0 if the histogram is empty."""
        cumulative = self.counts.cumsum()
        index = np.searchsorted(cumulative, cumulative[-1] * percent / 100)
        return round(min(float(np.exp(index / _BINS_PER_LOG_UNIT)) / 1000, self.max_ms), 3)
