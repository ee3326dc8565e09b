"""Measure the ranges of a graph's activations, and choose the layers that compute in integers."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
import onnx

from mirabel.common.progress import track_progress
from mirabel.learning.model.backbone import FloatArray, Int8Candidate, Weights
from mirabel.learning.model.model import count_runtime_threads
from mirabel.learning.runtime.onnx_int8 import (
    Calibration,
    Int8Graph,
    Ranges,
    compute_relative_error,
)
from mirabel.learning.runtime.onnx_runtime import OnnxGraph, OnnxSession

_FEATURE_ERROR_LIMITS = (0.2, 0.15, 0.11, 0.08, 0.05, 0.03)
_BATCH_SIZE = 8
# Clipping the rarest values leaves more levels for all others.
_CLIPPED_FRACTION = 1e-5
# Activations that grow this many times as much as the inputs belong to a network that has diverged.
_GROWTH_MAX = 3


def generate_candidates(
    graph: OnnxGraph, weights: Weights, inputs: FloatArray
) -> Iterator[Int8Candidate]:
    """A few layers cause most of the error, so each candidate leaves the worst in float32."""
    names = Int8Graph(graph, None).layer_names
    if not names:
        return
    ranges, conditions = _choose_ranges(graph, weights, _vary_lighting(inputs))
    if not conditions:
        return
    batches = [condition[:_BATCH_SIZE] for condition in conditions]
    float_session = graph.create_session(weights, count_runtime_threads())
    expected = [float_session.compute_outputs(batch)[0] for batch in batches]

    def measure_errors(layers: list[str], indices: Iterable[int]) -> list[float]:
        quantized = Int8Graph(graph, layers).quantize_weights(weights, Calibration(layers, ranges))
        session = OnnxSession(*quantized, count_runtime_threads())
        return [
            compute_relative_error(session.compute_outputs(batches[index])[0], expected[index])
            for index in indices
        ]

    def create_candidate(layers: list[str]) -> Int8Candidate:
        content = np.frombuffer(msgspec.json.encode(Calibration(layers, ranges)), np.uint8)
        error = max(measure_errors(layers, range(len(batches))))
        return Int8Candidate(content, len(layers), len(names), error)

    yield create_candidate(names)
    worst_index = int(np.argmax(measure_errors(names, range(len(batches)))))
    errors = {
        name: measure_errors([name], [worst_index])
        for name in track_progress("Rounding layers", names)
    }
    layers = sorted(names, key=errors.__getitem__)
    for limit in _FEATURE_ERROR_LIMITS:
        counts = range(1, len(layers) + 1)
        count = bisect.bisect(
            counts, limit, key=lambda count: create_candidate(layers[:count]).feature_error
        )
        if 0 < count < len(layers):
            yield create_candidate(layers[:count])
        del layers[count:]


def _vary_lighting(inputs: FloatArray) -> list[FloatArray]:
    """Return `inputs`, and some of them at full contrast, brighter, at dusk, at night and in fog.

    The ranges stay for the life of the model, so they must hold in light that `inputs` lack.
    """
    lowest, highest = min(inputs.min(), 0), max(inputs.max(), 1)
    rows = (inputs[: math.ceil(len(inputs) / 4)] - lowest) / (highest - lowest)
    axes = tuple(range(1, rows.ndim))
    deviations = rows.std(axes, keepdims=True) + np.float32(1e-6)
    stretched = 0.5 + 0.25 * (rows - rows.mean(axes, keepdims=True)) / deviations
    variations = (stretched, stretched + 0.3, 0.3 * rows, 0.5 + 0.3 * stretched, 0.1 * rows)
    return [inputs, *(lowest + (highest - lowest) * values.clip(0, 1) for values in variations)]


def _choose_ranges(
    graph: OnnxGraph, weights: Weights, conditions: list[FloatArray]
) -> tuple[Ranges, list[FloatArray]]:
    """Return ranges that hold in the conditions, and those conditions. The first is typical.

    One in which the network diverges is left out: its answers are wrong in float32 too, and its
    ranges would leave few levels for all other frames. All are left out if the first gives NaN.
    """
    names = sorted(Int8Graph(graph, None).range_names)
    proto = onnx.ModelProto()
    proto.CopyFrom(graph.proto)
    del proto.graph.output[:]
    proto.graph.output.extend(map(onnx.helper.make_empty_tensor_value_info, names))
    session = OnnxSession(
        proto, {name: weights[name] for name in graph.tensor_names}, count_runtime_threads()
    )
    quantiles = (_CLIPPED_FRACTION, 1 - _CLIPPED_FRACTION)

    def measure_condition(inputs: FloatArray) -> FloatArray:
        batches = np.array_split(inputs, math.ceil(len(inputs) / _BATCH_SIZE))
        ranges = [
            [np.quantile(values, quantiles) for values in session.compute_outputs(batch)]
            for batch in batches
        ]
        return np.asarray(np.mean(ranges, axis=0))

    ranges = np.stack(list(map(measure_condition, track_progress("Measuring ranges", conditions))))
    if not np.isfinite(ranges[0]).all():
        return {}, []
    mean, deviation = conditions[0].mean(), conditions[0].std()
    gains = np.array([np.sqrt(np.mean((inputs - mean) ** 2)) for inputs in conditions])
    magnitudes = np.abs(ranges).max(axis=2)
    limits = _GROWTH_MAX * np.maximum(gains, deviation)[:, None] * magnitudes[0]
    is_stable = (magnitudes * deviation <= limits).all(axis=1)
    lowest, highest = ranges[is_stable, :, 0].min(axis=0), ranges[is_stable, :, 1].max(axis=0)
    widest = zip(lowest.tolist(), highest.tolist(), strict=True)
    return dict(zip(names, widest, strict=True)), list(itertools.compress(conditions, is_stable))
