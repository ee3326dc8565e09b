"""The gradient of an anchored model's losses."""

from collections.abc import Callable

import numpy as np

from mirabel.learning.model import scales
from mirabel.learning.model.backbone import FloatArray, Gradients, Weights
from mirabel.learning.model.model import HEAD_WEIGHT, Model
from mirabel.learning.training.class_prior import ClassPrior
from mirabel.learning.training.gradients import Batch, BatchGradient, expand_gradient

FeatureGradient = Callable[[FloatArray], FloatArray]  # of a further loss, from a batch's features


def create_scaled_network(model: Model, weights: Weights) -> scales.ScaledNetwork:
    if model.anchoring is None or not isinstance(model.backbone, scales.ScalableBackbone):
        raise TypeError(f"model {model.spec.factory!r} has no scaled layers")
    return model.backbone.create_scaled_network(weights, model.anchoring)


class ScaleGradients:
    """Serves one round, in which `weights` changes in place."""

    def __init__(self, model: Model, weights: Weights, prior: ClassPrior | None = None) -> None:
        self._model = model
        self._prior = prior or ClassPrior(model)
        self._weights = weights
        self._network = create_scaled_network(model, weights)

    def compute_gradients(
        self, batch: Batch, is_frozen: bool = False, further: FeatureGradient | None = None
    ) -> BatchGradient:
        """A running statistic's gradient is its excess over the batch's.

        With `is_frozen`, the pass uses the running statistics, and they get no gradient. The
        error is then the mean over the labels of their squared errors, each at most 1.
        """
        model, weights = self._model, self._weights
        _, task_indices, labels, rows, loss_weights = batch
        gain, shift, mean, log_deviation = (weights[name] for name in scales.PARAMETER_NAMES)
        if is_frozen:
            merged = scales.merge_statistics(gain, shift, mean, log_deviation)
            forward = self._network.run_frozen(batch.inputs, *merged)
        else:
            forward = self._network.run_forward(batch.inputs, gain, shift)
        features = forward.features if rows is None else forward.features[rows]
        probabilities = model.classify_features(weights, features, task_indices)
        errors = self._prior.compute_errors(
            model.compute_interval_errors, probabilities, labels, task_indices
        )
        squares = np.minimum(np.square(errors).sum(axis=1), 1)
        if loss_weights is not None:
            errors *= loss_weights[:, None]
            squares *= loss_weights
        errors /= len(errors)
        upstream, heads = model.compute_head_gradients(
            weights, forward.features, errors, task_indices, rows
        )
        if further is not None:
            upstream += further(forward.features)
        gain, shift, others = forward.backward(upstream)
        if is_frozen:
            gain = np.multiply(gain - mean * shift, np.exp(-log_deviation), dtype=np.float32)
        gradients: Gradients = {**others, scales.GAIN: gain, scales.SHIFT: shift, **heads}
        gradients[HEAD_WEIGHT] = expand_gradient(gradients[HEAD_WEIGHT])
        if is_frozen:
            return BatchGradient(gradients, float(squares.mean()))
        gradients[scales.RUNNING_MEAN] = mean - forward.mean
        gradients[scales.RUNNING_LOG_DEVIATION] = log_deviation - forward.log_deviation
        return BatchGradient(gradients, float(np.abs(errors).sum()) / 2)
