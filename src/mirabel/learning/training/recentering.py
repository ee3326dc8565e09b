"""Returns a dense first layer's units to their working range after a drift.

A drift moves each unit's mean output, so many units are then always or never active. Gradients
repair that slowly. One change of rank one gives each unit its earlier mean again, in units of the
inputs' deviation, and leaves undrifted inputs alone. See journal/recentering.md.
"""

import numpy as np

from mirabel.learning.model.backbone import Array, FactoredGradient, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.restyling import Restyler

PASS_ROW_COUNT = 2  # of its one training pass
_RIDGE_FRACTION = 0.05  # of a row's squared norm
_CORRELATION_MIN = 0.999


def compute_recentering(
    model: Model, weights: Weights, drift: Restyler, other_inputs: Array, counter: OperationCounter
) -> Weights:
    """Return what to add to `weights`. `other_inputs` are those of the tasks without the drift.

    The result is empty unless a dense layer with a bias reads the flattened, rescaled inputs.
    """
    means = np.stack([drift.old_inputs.mean(axis=0), drift.new_inputs.mean(axis=0)])
    means = (means.round() if model.input_dtype == np.uint8 else means).astype(model.input_dtype)
    features, run_backward = model.backbone.run_forward(weights, means, False)
    old_mean, new_mean = means.astype(np.float32)
    shift = (new_mean - old_mean).ravel()
    for name, layer in run_backward(np.zeros_like(features)).items():
        if isinstance(layer, FactoredGradient) and layer.bias_name and _reads_inputs(layer, shift):
            groups = [
                drift.old_inputs - old_mean,
                other_inputs - old_mean,
                drift.new_inputs - new_mean,
            ]
            direction = _whiten_shift(
                shift, np.concatenate(groups).reshape(-1, len(shift)), counter
            )
            direction /= direction @ (layer.inputs[1] - layer.inputs[0])
            matrix = weights[name].T if layer.is_transposed else weights[name]
            before, after = layer.inputs @ matrix + weights[layer.bias_name]
            change = np.outer(direction, drift.scale * before - after)
            bias_change = -layer.inputs[0] @ change
            return {name: change.T if layer.is_transposed else change, layer.bias_name: bias_change}
    return {}


def _reads_inputs(layer: FactoredGradient, shift: Array) -> bool:
    if layer.inputs.shape != (PASS_ROW_COUNT, len(shift)):
        return False
    actual = layer.inputs[1] - layer.inputs[0]
    return bool(actual @ shift > _CORRELATION_MIN * np.linalg.norm(actual) * np.linalg.norm(shift))


def _whiten_shift(shift: Array, rows: Array, counter: OperationCounter) -> Array:
    """Return `shift` without the directions in which `rows` vary: Fisher's discriminant."""
    counter.add_operations(len(rows) * rows.size + len(rows) ** 3, 3 * rows.size, 30)
    gram = rows @ rows.T
    gram[np.diag_indices_from(gram)] += _RIDGE_FRACTION * gram.diagonal().mean() or 1
    whitened: Array = shift - np.linalg.solve(gram, rows @ shift) @ rows
    return whitened
