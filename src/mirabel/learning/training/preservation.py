"""Keeps a variant's answers on the tasks that its labels say nothing about.

All tasks share the scales, and a request for `_all` gets them all from one model. So a step also
moves those tasks' outputs toward those of the stable model.
"""

from collections.abc import Sequence

import numpy as np

from mirabel.learning.model import scales
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.training.scale_gradients import FeatureGradient, create_scaled_network

_NO_LAYERS = scales.LayerHook(0, lambda *_: (np.zeros(0, np.float32),) * 2)  # needs no gradient


class TaskPreserver:
    """Serves one round."""

    def __init__(self, model: Model, stable_weights: Weights) -> None:
        self._model, self._stable = model, stable_weights
        self._network = create_scaled_network(model, stable_weights)

    def create_gradient(self, inputs: Array, task_indices: Sequence[int]) -> FeatureGradient:
        """Return the gradient of those tasks' losses, with the stable outputs as their labels."""
        model, stable = self._model, self._stable
        merged = scales.merge_statistics(*(stable[name] for name in scales.PARAMETER_NAMES))
        stable_features = self._network.run_frozen(inputs, *merged, _NO_LAYERS).features
        rows = np.tile(np.arange(len(inputs)), len(task_indices))
        tasks = np.repeat(task_indices, len(inputs))
        expected = model.classify_features(stable, stable_features[rows], tasks)
        answers = model.decide_labels(expected, tasks)
        stable_errors = model.compute_interval_errors(expected, answers, tasks)

        def compute_gradient(features: FloatArray) -> FloatArray:
            outputs = model.classify_features(stable, features[rows], tasks)
            errors = model.compute_interval_errors(outputs, answers, tasks) - stable_errors
            errors /= len(inputs)
            return model.compute_head_gradients(stable, features, errors, tasks, rows)[0]

        return compute_gradient
