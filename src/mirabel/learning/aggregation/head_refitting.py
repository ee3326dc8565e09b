"""Keeps a variant accurate on the tasks that have not drifted.

A variant's boxes have few labels for those tasks, so their heads fall behind the changing backbone.
The gate's inputs still describe them. Ridge regression on the variant's features makes each such
head reproduce the stable model's logits, which works for every kind of task.
"""

import math
from collections.abc import Iterable

import numpy as np

from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model import Model

# Shrinks the change toward zero. It is relative to the mean square of a feature, in rows.
_PENALTY_ROW_COUNT = 20.0
# Bounds the time that a variant adds to a commit: 330 images of 224 x 224 x 3.
_VALUE_COUNT_MAX = 50_000_000


class HeadRefitter:
    """Serves one close, in which it runs the stable model once for each set of tasks."""

    def __init__(self, model: Model, gate: ValidationGate, stable_weights: Weights) -> None:
        self._model = model
        self._gate = gate
        self._stable_weights = stable_weights
        self._stable_logits: dict[tuple[int, ...], FloatArray] = {}

    def compute_corrections(self, weights: Weights, task_indices: Iterable[int]) -> FloatArray:
        """Return the step to add to `weights`. It is zero outside the heads of `task_indices`."""
        model, gate = self._model, self._gate
        step = np.zeros(model.parameter_count, np.float32)
        corrections = model.view_parameters(step)
        rows_by_task = {task: rows for task in task_indices if len(rows := gate.get_rows(task))}
        if not rows_by_task:
            return step
        rows = np.unique(np.concatenate(list(rows_by_task.values())))
        rows = rows[:: math.ceil(len(rows) * math.prod(model.spec.input_shape) / _VALUE_COUNT_MAX)]
        if (key := tuple(rows_by_task)) not in self._stable_logits:
            stable_features = gate.compute_features(self._stable_weights, rows)
            self._stable_logits[key] = _compute_logits(self._stable_weights, stable_features)
        features = gate.compute_features(weights, rows)
        residuals = self._stable_logits[key] - _compute_logits(weights, features)
        if not np.isfinite(residuals).all():
            return step
        for task, task_rows in rows_by_task.items():
            if (selected := np.isin(rows, task_rows)).any():
                columns = model.head_slices[task]
                change, offset = _solve_ridge(features[selected], residuals[selected, columns])
                corrections[HEAD_WEIGHT][:, columns] = change
                corrections[HEAD_BIAS][columns] = offset
        return step


def _compute_logits(weights: Weights, features: FloatArray) -> FloatArray:
    with np.errstate(all="ignore"):
        logits: FloatArray = features @ weights[HEAD_WEIGHT] + weights[HEAD_BIAS]
    return logits


def _solve_ridge(features: FloatArray, targets: FloatArray) -> tuple[Array, Array]:
    mean = features.mean(axis=0, dtype=np.float64)
    centered = features - mean
    gram = centered.T @ centered
    gram[np.diag_indices_from(gram)] += _PENALTY_ROW_COUNT * (np.square(centered).mean() or 1)
    matrix = np.linalg.solve(gram, centered.T @ targets)
    return matrix, targets.mean(axis=0) - mean @ matrix
