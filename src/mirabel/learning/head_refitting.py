"""Keeps a variant accurate on the tasks that have not drifted.

A variant's boxes have few labels for those tasks, so their heads fall behind the changing backbone.
The gate's inputs still describe them. Ridge regression on the variant's features makes each such
head reproduce the stable model's logits, which works for every kind of task.
"""

from collections.abc import Iterable

import numpy as np

from mirabel.learning.backbone import FloatArray, Weights
from mirabel.learning.gate import ValidationGate
from mirabel.learning.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model import Model

# Shrinks the change toward zero. It is relative to the mean square of a feature, in rows.
_PENALTY_ROW_COUNT = 20.0


def compute_head_corrections(
    model: Model,
    gate: ValidationGate,
    weights: Weights,
    stable_weights: Weights,
    task_indices: Iterable[int],
) -> FloatArray:
    """Return the step to add to `weights`. It is zero outside the heads of `task_indices`."""
    step = np.zeros(model.parameter_count, np.float32)
    corrections = model.view_parameters(step)
    rows_by_task = {task: rows for task in task_indices if len(rows := gate.get_rows(task))}
    if not rows_by_task:
        return step
    rows = np.unique(np.concatenate(list(rows_by_task.values())))
    features, stable_features = (gate.compute_features(w, rows) for w in (weights, stable_weights))
    residuals = stable_features @ stable_weights[HEAD_WEIGHT] + stable_weights[HEAD_BIAS]
    residuals -= features @ weights[HEAD_WEIGHT] + weights[HEAD_BIAS]
    if not np.isfinite(residuals).all():
        return step
    for task, task_rows in rows_by_task.items():
        selected, columns = rows.searchsorted(task_rows), model.head_slices[task]
        inputs, targets = features[selected].astype(np.float64), residuals[selected, columns]
        mean = inputs.mean(axis=0)
        inputs -= mean
        gram = inputs.T @ inputs
        gram[np.diag_indices_from(gram)] += _PENALTY_ROW_COUNT * (np.square(inputs).mean() or 1)
        change = np.linalg.solve(gram, inputs.T @ targets)
        corrections[HEAD_WEIGHT][:, columns] = change
        corrections[HEAD_BIAS][columns] = targets.mean(axis=0) - mean @ change
    return step
