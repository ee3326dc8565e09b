"""Fit a task's head on a fixed backbone's features, which takes one pass over the inputs."""

import math
from collections.abc import Container

import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.progress import report_progress, track_progress
from mirabel.learning.fitting.detection_fitting import fit_detection_head
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT, TaskHeads
from mirabel.learning.model.model import PreparedModel
from mirabel.learning.model.spec import ModelSpec, TaskSpec

# Weight decay, relative to the features' mean variance. Held-out rows choose one.
_PENALTIES = (1.0, 0.1, 0.01, 0.001)
_HELD_OUT_PERIOD = 5
_STEP_COUNT = 150
_MOMENTUM = 0.9
# Bounds a step's rows times classes, and so the time of a fit at any size.
_BATCH_LOGIT_COUNT_MAX = 1 << 17
_BATCH_ROW_COUNT_MIN = 256
_BATCH_ROW_COUNT_MAX = 4096
_COVARIANCE_ROW_COUNT_MAX = 20_000
_FEATURE_BATCH_BYTES = 1 << 20
_FEATURE_MAP_BYTES_MAX = 2 << 30  # a detection head is fitted on a sample of a larger dataset

Head = dict[str, FloatArray]


def compute_all_features(prepared: PreparedModel, inputs: Array, width: int = 0) -> FloatArray:
    """Return the first `width` features, by default those that the linear heads read."""
    width = width or prepared.model.feature_count
    features = np.empty((len(inputs), width), np.float32)
    batch_size = max(_FEATURE_BATCH_BYTES // inputs[0].nbytes, 1)
    with report_progress("Running the backbone", len(inputs)) as advance:
        for start in range(0, len(inputs), batch_size):
            rows = slice(start, start + batch_size)
            features[rows] = prepared.compute_features(inputs[rows])[:, :width]
            advance(batch_size)
    if not np.isfinite(features).all():
        factory = prepared.model.spec.factory
        raise InputError(f"model {factory!r} gives NaN or infinity with these weights")
    return features


def fit_missing_heads(
    prepared: PreparedModel, data: LabelledData, seed: int, kept_names: Container[str] = ()
) -> dict[str, Head]:
    """Return a head for each task that is not in `kept_names`, by name."""
    model, spec, heads = prepared.model, prepared.model.spec, {}
    indices = [index for index, name in enumerate(spec.task_names) if name not in kept_names]
    if linear_indices := [index for index in indices if index not in model.detectors]:
        features = compute_all_features(prepared, data.inputs)
        for index in track_progress("Fitting heads", linear_indices):
            task = spec.tasks[index]
            heads[task.name] = fit_head(task, features, data.labels[index], seed)
    for index in model.detectors.keys() & indices:
        width, rows = model.backbone.feature_count, data.get_labelled_rows(index)
        rows = np.random.default_rng(seed).permutation(rows)[
            : _FEATURE_MAP_BYTES_MAX // (4 * width)
        ]
        features = compute_all_features(prepared, data.inputs[rows], width)
        head, labels = model.detectors[index], data.labels[index][rows]
        heads[spec.task_names[index]] = fit_detection_head(head, features, labels, seed)
    return heads


def concatenate_heads(spec: ModelSpec, heads: dict[str, Head]) -> Head:
    return {name: tensor for head in heads.values() for name, tensor in head.items()} | {
        name: np.concatenate([heads[task_name][name] for task_name in spec.task_names], axis=-1)
        for name in (HEAD_WEIGHT, HEAD_BIAS)
    }


def fit_head(task: TaskSpec, features: FloatArray, labels: Array, seed: int) -> Head:
    """Return the head's tensors, for this task alone. Negative labels are ignored."""
    heads, generator = TaskHeads((task,)), np.random.default_rng(seed)
    rows = generator.permutation(np.flatnonzero(labels >= 0))
    held_out_count = min(len(rows) // _HELD_OUT_PERIOD, _BATCH_ROW_COUNT_MAX)
    held_out, training = rows[:held_out_count], rows[held_out_count:]
    task_indices = np.zeros(held_out_count, np.intp)

    def measure_error(penalty: float) -> float:
        head = _minimize_loss(heads, features, labels, training, penalty)
        probabilities = heads.classify_features(head, features[held_out], task_indices)
        return float(
            np.square(heads.compute_errors(probabilities, labels[held_out], task_indices)).sum()
        )

    return _minimize_loss(heads, features, labels, rows, min(_PENALTIES, key=measure_error))


def _minimize_loss(
    heads: TaskHeads, features: FloatArray, labels: Array, rows: Array, penalty: float
) -> Head:
    """Nesterov's method, preconditioned by the features' covariance.

    No loss curves more than that covariance, so a step of 1 is stable at any scale of features.
    """
    sample = features[rows[:_COVARIANCE_ROW_COUNT_MAX]].astype(np.float64)
    mean = sample.mean(axis=0)
    covariance = (sample - mean).T @ (sample - mean) / len(sample)
    decay = np.float32(penalty * covariance.trace() / len(covariance) + 1e-12)
    preconditioner = np.linalg.inv(covariance + decay * np.eye(len(covariance))).astype(np.float32)
    center = mean.astype(np.float32)
    batch_size = _BATCH_LOGIT_COUNT_MAX // heads.class_count_max
    batch_size = min(max(batch_size, _BATCH_ROW_COUNT_MIN), _BATCH_ROW_COUNT_MAX, len(rows))
    task_indices = np.zeros(batch_size, np.intp)
    head = {
        HEAD_WEIGHT: np.zeros((features.shape[1], heads.class_count_max), np.float32),
        HEAD_BIAS: np.zeros(heads.class_count_max, np.float32),
    }
    velocities = {name: np.zeros_like(tensor) for name, tensor in head.items()}
    for step in range(_STEP_COUNT):
        batch = rows.take(np.arange(batch_size) + step * batch_size, mode="wrap")
        centered = features[batch] - center
        probabilities = heads.classify_features(head, centered, task_indices)
        errors = heads.compute_errors(probabilities, labels[batch], task_indices) / batch_size
        gradient = centered.T @ errors + decay * head[HEAD_WEIGHT]
        directions = {HEAD_WEIGHT: preconditioner @ gradient, HEAD_BIAS: errors.sum(axis=0)}
        rate = (1 + math.cos(math.pi * step / _STEP_COUNT)) / 2
        for name, direction in directions.items():
            velocities[name] = _MOMENTUM * velocities[name] + direction
            head[name] -= rate * (direction + _MOMENTUM * velocities[name])
    head[HEAD_BIAS] -= center @ head[HEAD_WEIGHT]
    return head
