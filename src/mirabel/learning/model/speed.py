"""How fast this CPU runs a model, without a server around it."""

import time

import numpy as np

from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.factories import create_probe_inputs
from mirabel.learning.model.model import Model, PreparedModel

TIMED_ROW_COUNT = 4
_TIMING_COUNT = 7
_TIMING_S_MAX = 1.0  # a slow model gets fewer timings, but at least two


def measure_row_times(models: list[PreparedModel], inputs: Array) -> list[float]:
    """Return each model's least CPU time per row. They alternate, since a CPU's speed varies."""
    times_s: list[list[float]] = []
    while len(times_s) < _TIMING_COUNT and np.sum(times_s[1:]) * len(inputs) < _TIMING_S_MAX:
        times_s.append([_measure_row_time(model, inputs) for model in models])
    return list(np.min(times_s, axis=0))


def describe_capacity(model: Model, weights: Weights) -> str:
    """Return a sentence, without its period, on the frames per second of one core."""
    inputs = create_probe_inputs(model.spec, TIMED_ROW_COUNT)
    (row_s,) = measure_row_times([model.prepare(weights, 1)], inputs)
    rate_per_s = float(f"{1 / max(row_s, 1e-6):.2g}")
    return (
        f"Capacity: up to {rate_per_s:,g} frames/s on each core like the one that checked the "
        "model; `mirabel profile` measures a box, with decoding and HTTP"
    )


def _measure_row_time(model: PreparedModel, inputs: Array) -> float:
    started_at_s = time.thread_time()
    model.compute_features(inputs)
    return (time.thread_time() - started_at_s) / len(inputs)
