"""SGD and Adam with a clipped gradient, for the baseline policies."""

import math

import numpy as np

from mirabel.learning.model.backbone import FactoredGradient, Gradient, Gradients, Weights
from mirabel.learning.policy.settings import TrainingSettings
from mirabel.learning.training import adam
from mirabel.learning.training.gradients import expand_gradient, subtract_product
from mirabel.learning.training.operations import OperationCounter


class BaselineOptimizer:
    def __init__(self, settings: TrainingSettings, counter: OperationCounter) -> None:
        self._settings = settings
        self._counter = counter
        self._adam_states: dict[str, adam.AdamW] = {}

    def start_round(self) -> None:
        self._adam_states.clear()

    def finish_update(self, delta: Weights) -> None:
        pass

    def apply_step(self, weights: Weights, gradients: Gradients, error: float) -> None:
        settings = self._settings
        norm = math.sqrt(max(sum(map(_compute_squared_norm, gradients.values())), 0))
        if not 0 < norm < math.inf:
            return
        scale = min(1.0, settings.gradient_norm_max / norm)
        for name, gradient in gradients.items():
            tensor = weights[name]
            if settings.optimizer == "adam":
                if name not in self._adam_states:
                    self._adam_states[name] = adam.AdamW(tensor)
                values = scale * expand_gradient(gradient)
                self._adam_states[name].apply_step(values, settings.learning_rate, 0.0)
                self._counter.add_operations(0, adam.PASS_COUNT * tensor.size, adam.PASS_COUNT)
            elif isinstance(gradient, FactoredGradient):
                factors = (
                    gradient.inputs,
                    settings.learning_rate * scale * gradient.output_gradients,
                )
                subtract_product(tensor, *(factors[::-1] if gradient.is_transposed else factors))
            else:
                tensor -= settings.learning_rate * scale * expand_gradient(gradient)


def _compute_squared_norm(gradient: Gradient) -> float:
    if isinstance(gradient, FactoredGradient):
        inputs, outputs = gradient.inputs, gradient.output_gradients
        return float(np.vdot(inputs @ inputs.T, outputs @ outputs.T))
    values = expand_gradient(gradient)
    return float(np.vdot(values, values))
