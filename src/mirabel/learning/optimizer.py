"""The optimiser that boxes use: a whitened step for dense layers, and SGD for the rest."""

import math
from collections.abc import Mapping

import numpy as np

from mirabel.learning import adam
from mirabel.learning.backbone import FactoredGradient, Gradient, Gradients, Weights
from mirabel.learning.gradients import expand_gradient
from mirabel.learning.model import HEAD_WEIGHT
from mirabel.learning.operations import OperationCounter
from mirabel.learning.settings import TrainingSettings
from mirabel.learning.whitening import LayerPreconditioner

# A dense layer is updated in blocks, so that the temporary product stays in the cache.
_BLOCK_BYTES = 120_000


class LocalOptimizer:
    def __init__(self, settings: TrainingSettings, counter: OperationCounter) -> None:
        self._counter = counter
        self._adam_states: dict[str, adam.AdamW] = {}
        self._settings = settings
        self._preconditioners: dict[str, LayerPreconditioner] = {}

    def start_round(self) -> None:
        self._adam_states.clear()

    def apply_step(self, weights: Weights, gradients: Gradients) -> None:
        """Descend in place. A gradient that is not finite changes nothing."""
        settings = self._settings
        gradients = {
            name: gradient
            if isinstance(gradient, FactoredGradient) and not gradient.is_transposed
            else expand_gradient(gradient)
            for name, gradient in gradients.items()
        }
        dense = {
            name: gradient
            for name, gradient in gradients.items()
            if settings.whitening.enabled and isinstance(gradient, FactoredGradient)
        }
        others = {name: gradient for name, gradient in gradients.items() if name not in dense}
        norm = math.sqrt(max(_compute_inner_product(others, others), 0))
        if settings.optimizer == "adam" and 0 < norm < math.inf:
            self._apply_adam(weights, others, min(1.0, settings.gradient_norm_max / norm))
        elif 0 < norm < math.inf:
            rate = settings.learning_rate * min(1.0, settings.gradient_norm_max / norm)
            _subtract_directions(weights, others, rate)

        directions = {name: self._precondition(name, gradient) for name, gradient in dense.items()}
        # This is the first-order estimate of how much the step lowers the batch's loss.
        decrease = _compute_inner_product(directions, dense)
        if 0 < decrease < math.inf:
            scale = min(1.0, math.sqrt(settings.whitening.loss_decrease_max / decrease))
            _subtract_directions(weights, directions, scale)

    def _apply_adam(self, weights: Weights, gradients: Gradients, scale: float) -> None:
        for name, gradient in gradients.items():
            tensor = weights[name]
            if name not in self._adam_states:
                self._adam_states[name] = adam.AdamW(tensor)
            values = scale * expand_gradient(gradient)
            self._adam_states[name].apply_step(values, self._settings.learning_rate, 0.0)
            self._counter.add_operations(0, adam.PASS_COUNT * tensor.size, adam.PASS_COUNT)

    def _precondition(self, name: str, gradient: FactoredGradient) -> FactoredGradient:
        settings = self._settings.whitening
        if name not in self._preconditioners:
            self._preconditioners[name] = LayerPreconditioner(gradient, settings, self._counter)
        layer = self._preconditioners[name]
        if name == HEAD_WEIGHT:
            outputs = gradient.output_gradients * settings.head_rate_factor
        else:
            outputs = layer.equalize_outputs(gradient.output_gradients, settings.output_exponent)
        outputs *= settings.learning_rate
        return FactoredGradient(layer.whiten_inputs(gradient.inputs), outputs)


def _compute_inner_product(
    first: Mapping[str, Gradient],
    second: Mapping[str, Gradient],
) -> float:
    total = 0.0
    for name, left in first.items():
        right = second[name]
        if isinstance(left, FactoredGradient) and isinstance(right, FactoredGradient):
            outputs = left.output_gradients @ right.output_gradients.T
            total += float(np.vdot(left.inputs @ right.inputs.T, outputs))
        else:
            total += float(np.vdot(expand_gradient(left), expand_gradient(right)))
    return total


def _subtract_directions(
    weights: Weights, directions: Mapping[str, Gradient], scale: float
) -> None:
    for name, direction in directions.items():
        tensor = weights[name]
        if isinstance(direction, FactoredGradient):
            inputs, outputs = direction.inputs.T, scale * direction.output_gradients
            row_count = max(1, _BLOCK_BYTES // outputs[0].nbytes)
            for start in range(0, len(tensor), row_count):
                tensor[start : start + row_count] -= inputs[start : start + row_count] @ outputs
        else:
            tensor -= scale * expand_gradient(direction)
