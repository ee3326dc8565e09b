"""Keeps a variant's answers on the tasks that its labels say nothing about.

All tasks share the scales, and a request for `_all` gets them all from one model. So a step also
moves those tasks' outputs toward those of the base model.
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

    def __init__(self, model: Model, base_weights: Weights) -> None:
        self._model, self._base = model, base_weights
        self._network = create_scaled_network(model, base_weights)

    def create_gradient(self, inputs: Array, task_indices: Sequence[int]) -> FeatureGradient:
        """Return the gradient of those tasks' losses, with the base's outputs as their labels."""
        model, base = self._model, self._base
        merged = scales.merge_statistics(*(base[name] for name in scales.PARAMETER_NAMES))
        base_features = self._network.run_frozen(inputs, *merged, _NO_LAYERS).features
        rows = np.tile(np.arange(len(inputs)), len(task_indices))
        tasks = np.repeat(task_indices, len(inputs))
        expected = model.classify_features(base, base_features[rows], tasks)
        answers = model.decide_labels(expected, tasks)
        base_errors = model.compute_interval_errors(expected, answers, tasks)

        def compute_gradient(features: FloatArray) -> FloatArray:
            outputs = model.classify_features(base, features[rows], tasks)
            errors = model.compute_interval_errors(outputs, answers, tasks) - base_errors
            errors /= len(inputs)
            return model.compute_head_gradients(base, features, errors, tasks, rows)[0]

        return compute_gradient
