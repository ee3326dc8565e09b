"""Keeps a variant accurate on the tasks that have not drifted, which it answers in a surge."""

import math
from collections.abc import Collection

import numpy as np

from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model import Model

# Shrinks the change toward zero. It is relative to the mean square of a feature, in rows.
_PENALTY_ROW_COUNT = 20.0
_PASS_COUNT = 2  # one of the variant, and one of the stable model


@np.errstate(all="ignore")
def compute_head_corrections(
    model: Model,
    gate: ValidationGate,
    stable: Weights,
    weights: Weights,
    drifted: Collection[int],
    pass_count_max: float = math.inf,
) -> FloatArray:
    """Return the step that fits the other tasks' heads of `weights` to the logits of `stable`.

    It takes at most as long as `pass_count_max` passes of the gate, by using fewer rows.
    """
    step = np.zeros(model.parameter_count, np.float32)
    changes = model.view_parameters(step)
    tasks = set(range(model.task_count)).difference(drifted, model.detectors)
    row_fraction = min(pass_count_max / _PASS_COUNT, 1.0)
    stable_features = gate.compute_features(stable, tasks, row_fraction)
    for task, features in gate.compute_features(weights, tasks, row_fraction).items():
        columns = model.head_slices[task]
        logits = stable_features[task] @ stable[HEAD_WEIGHT] + stable[HEAD_BIAS]
        residuals = (logits - features @ weights[HEAD_WEIGHT] - weights[HEAD_BIAS])[:, columns]
        if len(residuals) and np.isfinite(residuals).all():
            centered = features - (mean := features.mean(axis=0, dtype=np.float64))
            ridge = _PENALTY_ROW_COUNT * (np.square(centered).mean() or 1) * np.eye(len(mean))
            matrix = np.linalg.solve(centered.T @ centered + ridge, centered.T @ residuals)
            changes[HEAD_WEIGHT][:, columns] = matrix
            changes[HEAD_BIAS][columns] = residuals.mean(axis=0) - mean @ matrix
    return step
