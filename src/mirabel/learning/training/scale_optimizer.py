"""The optimiser of an anchored model: Adam, and moving averages of the batch statistics."""

import math

import numpy as np

from mirabel.learning.model import scales
from mirabel.learning.model.backbone import FloatArray, Gradients, Weights
from mirabel.learning.model.model import HEAD_BIAS, HEAD_WEIGHT, Model
from mirabel.learning.policy.settings import ScaleSettings, TrainingSettings
from mirabel.learning.training import adam
from mirabel.learning.training.gradients import expand_gradient
from mirabel.learning.training.operations import OperationCounter

_MOMENTUM_MIN = 0.1
_DETECTION_RATE_FRACTION = 0.25  # at the other heads' rate, the steps' noise blurs the boxes
_FROZEN_RATE_FRACTION = 0.5  # without batch statistics, nothing undoes a shift of all frames
_FROZEN_WARMUP_STEP_COUNT = 16  # Adam's first steps move every value at once, which is such a shift


class ScaleOptimizer:
    def __init__(self, model: Model, settings: TrainingSettings, counter: OperationCounter) -> None:
        self._model = model
        self._settings = settings
        self._counter = counter
        self._states: dict[str, tuple[adam.AdamW, float | FloatArray]] = {}  # with their rates
        self._step_count = 0

    def start_round(self) -> None:
        self._states.clear()
        self._step_count = 0

    def finish_update(self, delta: Weights) -> None:
        pass

    def apply_step(self, weights: Weights, gradients: Gradients, error: float) -> None:
        values = {name: expand_gradient(gradient) for name, gradient in gradients.items()}
        if not math.isfinite(sum(float(np.vdot(tensor, tensor)) for tensor in values.values())):
            return
        if error == 0 and scales.RUNNING_MEAN not in values:  # Adam's step would not be zero
            return
        self._step_count += 1
        decay = 1 / (1 + self._step_count / self._settings.scales.half_rate_step_count)
        if scales.RUNNING_MEAN not in values:
            decay *= _FROZEN_RATE_FRACTION * min(self._step_count / _FROZEN_WARMUP_STEP_COUNT, 1)
        for name, gradient in values.items():
            tensor = weights[name]
            if limit := scales.STATISTIC_LIMITS.get(name):
                tensor -= max(_MOMENTUM_MIN, 1 / self._step_count) * gradient
                tensor.clip(-limit, limit, out=tensor)
                continue
            if name not in self._states:
                self._states[name] = adam.AdamW(tensor), self._choose_rate(weights, name)
            state, rate = self._states[name]
            state.apply_step(gradient, rate * decay, 0.0)
            self._counter.add_operations(0, adam.PASS_COUNT * tensor.size, adam.PASS_COUNT)

    def _choose_rate(self, weights: Weights, name: str) -> float | FloatArray:
        model, settings = self._model, self._settings
        if not model.trains_scales:
            return settings.learning_rate
        rates = compute_head_rates(model, weights, settings.scales)
        return rates.get(name, settings.scales.learning_rate)


def compute_head_rates(model: Model, weights: Weights, settings: ScaleSettings) -> Weights:
    """Return the learning rates of the heads' parameters, by column."""
    deviations = [weights[HEAD_WEIGHT][:, columns].std() for columns in model.head_slices]
    rates = dict.fromkeys((HEAD_WEIGHT, HEAD_BIAS), np.repeat(deviations, model.class_counts))
    for head in model.detectors.values():
        rates[head.output_name] = _DETECTION_RATE_FRACTION * weights[head.output_name][:-1].std(
            axis=0
        )
    return {name: rate * settings.head_learning_rate for name, rate in rates.items()}
