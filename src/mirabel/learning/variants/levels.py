"""Six statistics of a few frames together, which show whether a camera needs a full analysis.

An agent wakes with cold caches, so its cost follows the count and variety of NumPy calls. These are
one conversion and a few dot products. See journal/input-signatures.md.
"""

import math

import numpy as np

from mirabel.learning.model.backbone import Array

LEVEL_FRAME_COUNT = 8

_VALUE_COUNT_MAX = 1 << 15
_LAGS = (1, 3)  # in pixels, along each axis


def measure_levels(frames: Array) -> list[float]:
    """Return the last frames' brightness, contrast and detail; NaN if constant or not finite."""
    rows, shape = frames[-LEVEL_FRAME_COUNT:], frames.shape
    if (step := math.prod(shape[1:]) * LEVEL_FRAME_COUNT // _VALUE_COUNT_MAX) > 1:
        rows = rows[:, np.arange(shape[1]) // 8 % step == 0]  # bands of 8 lines
    values = rows.astype(np.float32 if rows.itemsize == 1 else np.float64).ravel()
    size, square = len(values), float(values.dot(values))
    mean = float(np.add.reduce(values)) / size if math.isfinite(square) else math.nan
    if not (variance := square / size - mean * mean) > 0:
        return [math.nan] * (2 + 2 * len(_LAGS))
    levels = [mean / math.sqrt(variance), math.log(variance) / 2]
    for stride in (math.prod(shape[3:]), math.prod(shape[2:])):
        for lag in _LAGS:
            offset = lag * stride % size or 1  # the product is circular
            product = values[offset:].dot(values[:-offset]) + values[:offset].dot(values[-offset:])
            levels.append(math.log(max((square - float(product)) / size, 1e-6 * variance)) / 2)
    return levels
