"""Returns the first layer's units to their working range after a drift.

A drift moves each unit's mean output, so many units are then always or never active. Gradients
repair that slowly. One change of the bias gives each unit its earlier mean again, in units of the
inputs' deviation. See journal/recentering.md.
"""

import numpy as np

from mirabel.learning.model.backbone import (
    Array,
    FactoredGradient,
    FloatArray,
    KernelGradient,
    Weights,
)
from mirabel.learning.model.model import Model
from mirabel.learning.training.restyling import Restyler

PASS_COUNT = 3  # training passes of one row each
_PATCH_COUNT = 1024
_NONLINEARITY_MAX = 0.02


def compute_bias_shifts(model: Model, weights: Weights, change: Restyler) -> dict[str, FloatArray]:
    """Return what to add to the bias of the first trained layer, by its name.

    The result is empty unless that layer has a bias and is affine in the model's inputs, since
    only then is its mean output the output of the mean.
    """
    old, new = change.old_mean, change.new_mean
    if model.input_dtype == np.uint8:
        old, new = 2 * np.minimum(np.rint([old / 2, new / 2]), 127)  # an exact midpoint
    before, between, after = (
        _compute_first_outputs(model, weights, row) for row in (old, (old + new) / 2, new)
    )
    return {
        name: change.scale * before[name] - after[name]
        for name in before.keys() & between.keys() & after.keys()
        if np.linalg.norm(before[name] + after[name] - 2 * between[name])
        < _NONLINEARITY_MAX * np.linalg.norm(before[name] - after[name])
    }


def _compute_first_outputs(model: Model, weights: Weights, row: Array) -> dict[str, FloatArray]:
    """Return the first trained layer's outputs, averaged over positions, by the bias's name."""
    inputs = row[None].astype(model.input_dtype)
    features, run_backward = model.backbone.run_forward(weights, inputs, False)
    gradients = run_backward(np.zeros_like(features))
    for name in model.tensor_types:
        if isinstance(gradient := gradients.get(name), FactoredGradient):
            rows = gradient.inputs
            matrix = weights[name] if gradient.is_transposed else weights[name].T
        elif isinstance(gradient, KernelGradient):
            rows = gradient.sample_inputs(_PATCH_COUNT, np.random.default_rng(0))
            matrix = weights[name].reshape(-1, rows.shape[1])
        else:
            continue
        if gradient.bias_name is None:
            break
        return {gradient.bias_name: matrix @ rows.mean(axis=0) + weights[gradient.bias_name]}
    return {}
