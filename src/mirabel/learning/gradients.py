"""The gradient of the tasks' losses."""

from typing import NamedTuple

from mirabel.learning.backbone import (
    Array,
    FactoredGradient,
    FloatArray,
    Gradient,
    Gradients,
    KernelGradient,
    Weights,
)
from mirabel.learning.model import HEAD_BIAS, HEAD_WEIGHT, Model


class Batch(NamedTuple):
    inputs: Array
    task_indices: Array
    labels: Array


def compute_gradients(
    model: Model, weights: Weights, batch: Batch, update_buffers: bool = False
) -> Gradients:
    """Return the gradient of the batch's mean loss."""
    features, run_backward = model.backbone.run_forward(weights, batch.inputs, update_buffers)
    probabilities = model.classify_features(weights, features, batch.task_indices)
    errors = model.compute_errors(probabilities, batch.labels, batch.task_indices)
    errors /= len(errors)
    logit_gradients = model.scatter_logits(errors, batch.task_indices)
    gradients = run_backward(logit_gradients @ weights[HEAD_WEIGHT].T)
    gradients[HEAD_WEIGHT] = FactoredGradient(features, logit_gradients, HEAD_BIAS)
    gradients[HEAD_BIAS] = logit_gradients.sum(axis=0)
    return gradients


def expand_gradient(gradient: Gradient) -> FloatArray:
    if isinstance(gradient, KernelGradient):
        return gradient.values
    if not isinstance(gradient, FactoredGradient):
        return gradient
    if gradient.is_transposed:
        return gradient.output_gradients.T @ gradient.inputs
    return gradient.inputs.T @ gradient.output_gradients
