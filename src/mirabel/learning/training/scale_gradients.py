"""The gradient of an anchored model's losses, with batch statistics."""

import numpy as np

from mirabel.learning.model import scales
from mirabel.learning.model.backbone import Gradients, Weights
from mirabel.learning.model.model import HEAD_BIAS, HEAD_WEIGHT, Model
from mirabel.learning.training.gradients import Batch, BatchGradient


class ScaleGradients:
    """Serves one round, in which `weights` changes in place."""

    def __init__(self, model: Model, weights: Weights) -> None:
        if model.anchoring is None or not isinstance(model.backbone, scales.ScalableBackbone):
            raise TypeError(f"model {model.spec.factory!r} has no scaled layers")
        self._model = model
        self._weights = weights
        self._network = model.backbone.create_scaled_network(weights, model.anchoring)

    def compute_gradients(self, batch: Batch) -> BatchGradient:
        """A running statistic's gradient is its excess over the batch's."""
        model, weights = self._model, self._weights
        _, task_indices, labels, rows, loss_weights = batch
        forward = self._network.run_forward(
            batch.inputs, weights[scales.GAIN], weights[scales.SHIFT]
        )
        features = forward.features if rows is None else forward.features[rows]
        probabilities = model.classify_features(weights, features, task_indices)
        errors = model.compute_interval_errors(probabilities, labels, task_indices)
        if loss_weights is not None:
            errors *= loss_weights[:, None]
        errors /= len(errors)
        logit_gradients = model.scatter_logits(errors, task_indices)
        if rows is not None:
            is_own_label = np.arange(len(batch.inputs))[:, None] == rows
            logit_gradients = is_own_label.astype(np.float32) @ logit_gradients
        gain, shift, others = forward.backward(logit_gradients @ weights[HEAD_WEIGHT].T)
        gradients: Gradients = {
            **others,
            scales.GAIN: gain,
            scales.SHIFT: shift,
            scales.RUNNING_MEAN: weights[scales.RUNNING_MEAN] - forward.mean,
            scales.RUNNING_LOG_DEVIATION: weights[scales.RUNNING_LOG_DEVIATION]
            - forward.log_deviation,
            HEAD_WEIGHT: forward.features.T @ logit_gradients,
            HEAD_BIAS: logit_gradients.sum(axis=0),
        }
        return BatchGradient(gradients, float(np.abs(errors).sum()) / 2)
