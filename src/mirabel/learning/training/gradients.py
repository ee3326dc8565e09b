"""The gradient of the tasks' losses."""

from typing import NamedTuple

import numpy as np

from mirabel.learning.model.backbone import (
    Array,
    FactoredGradient,
    FloatArray,
    Gradient,
    Gradients,
    KernelGradient,
    Weights,
)
from mirabel.learning.model.model import Model
from mirabel.learning.training.class_prior import ClassPrior

# A dense layer is updated in blocks, so that the temporary product stays in the cache.
_BLOCK_BYTES = 120_000
_ERROR_MIN = 1e-12


class Batch(NamedTuple):
    """Every array but `inputs` has one element per label."""

    inputs: Array
    task_indices: Array
    labels: Array
    # Only for an anchored model: each label's row of `inputs`, and the weight of its loss.
    rows: Array | None = None
    loss_weights: Array | None = None


class BatchGradient(NamedTuple):
    gradients: Gradients
    # Half the absolute gradient of a row's logits, on average. For a classifier that is the
    # probability given to wrong classes. Unlike the loss, it is bounded.
    error: float


def compute_gradients(
    model: Model,
    weights: Weights,
    batch: Batch,
    update_buffers: bool = False,
    prior: ClassPrior | None = None,
) -> BatchGradient:
    """Return the gradient of the batch's mean loss."""
    features, run_backward = model.backbone.run_forward(weights, batch.inputs, update_buffers)
    probabilities = model.classify_features(weights, features, batch.task_indices)
    arguments = (probabilities, batch.labels, batch.task_indices)
    errors = (prior or ClassPrior(model)).compute_errors(model.compute_errors, *arguments)
    # A confident model's errors lead to subnormal products, which make a step 20 times slower.
    errors[np.abs(errors) < _ERROR_MIN] = 0
    errors /= len(errors)
    upstream, heads = model.compute_head_gradients(weights, features, errors, batch.task_indices)
    return BatchGradient(run_backward(upstream) | heads, float(np.abs(errors).sum()) / 2)


def expand_gradient(gradient: Gradient) -> FloatArray:
    if isinstance(gradient, KernelGradient):
        return gradient.values
    if not isinstance(gradient, FactoredGradient):
        return gradient
    if gradient.is_transposed:
        return gradient.output_gradients.T @ gradient.inputs
    return gradient.inputs.T @ gradient.output_gradients


def subtract_product(matrix: FloatArray, left: FloatArray, right: FloatArray) -> None:
    """Subtract `left.T @ right` from `matrix` in place."""
    row_count = max(1, _BLOCK_BYTES // matrix[0].nbytes)
    for start in range(0, len(matrix), row_count):
        matrix[start : start + row_count] -= left.T[start : start + row_count] @ right
