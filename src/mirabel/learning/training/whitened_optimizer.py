"""The optimiser of a model that trains whole. It needs no tuning: see journal/local-optimizer.md.

Each layer moves along its whitened gradient. The step is Polyak's: it is as long as it takes to
lower the batch's loss, to first order, by a budget that follows the recent error. The layers share
that budget by their multiply-adds. Where the gradient is too small for the budget to be within
reach, a trust region limits the step to a fraction of the layer's norm.
"""

import math

import numpy as np

from mirabel.learning.model.backbone import FactoredGradient, Gradients, Weights
from mirabel.learning.model.heads import HEAD_WEIGHT
from mirabel.learning.policy.settings import WhiteningSettings
from mirabel.learning.training.directions import DenseDirection, KernelDirection, VectorDirection
from mirabel.learning.training.gradients import expand_gradient
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.whitening import TINY

# The budget is `_BUDGET_PER_RATE * learning_rate * error ** _ERROR_EXPONENT`, in nats.
_BUDGET_PER_RATE = 0.2
_ERROR_EXPONENT = 0.9
# A batch that would exceed this multiple of the budget is shortened by this power of its excess.
_BUDGET_RATIO_MAX = 1.2
_SHORTENING_EXPONENT = 0.8
# The trust region, as a fraction of a layer's norm, and how often that norm is measured.
_RELATIVE_STEP_MAX = 0.05
_HEAD_RELATIVE_STEP_MAX = 0.15  # a head may have to grow, as on features that are frozen
_NORM_INTERVAL_STEPS = 16
# A backbone layer counts as having at least this norm per output, half that of PyTorch's default
# initialisation. Otherwise one that starts near zero, such as an adapter, could not leave it.
_OUTPUT_NORM_MIN = 0.3
# A layer's share of the budget is proportional to this power of its multiply-adds.
_SHARE_EXPONENT = 1.4
_HEAD_SHARE_MIN = 0.015
_VECTOR_SHARE = 0.01
# Means cover a window and do not decay, so that an outlier is forgotten completely.
_WINDOW_STEP_COUNT = 16
_ERROR_SMOOTHING = 0.25  # an early round has under ten steps

Direction = DenseDirection | KernelDirection | VectorDirection


class WhitenedOptimizer:
    """Keeps its statistics across rounds, since a commit changes them little."""

    def __init__(self, settings: WhiteningSettings, counter: OperationCounter, seed: int) -> None:
        self._settings = settings
        self._counter = counter
        self._generator = np.random.default_rng([seed, 1])
        self._dense: list[DenseDirection] = []
        self._kernels: list[KernelDirection] = []
        self._directions: list[Direction] = []
        self._shares = np.zeros(0)
        self._weight_norms: list[float] = []
        # By step: the error, then each direction's decrease at rate 1.
        self._window = np.zeros((_WINDOW_STEP_COUNT, 0))
        self._step_count = 0
        self._recent_error = 0.0

    def start_round(self) -> None:
        for direction in self._dense:  # `finish_update` has no side effect, so it is charged here
            direction.charge_amplification()

    def finish_update(self, delta: Weights) -> None:
        for direction in self._dense:
            direction.amplify_update(delta, self._settings.amplification)

    def apply_step(self, weights: Weights, gradients: Gradients, error: float) -> None:
        if not self._directions:
            self._create_directions(gradients)
        smoothing = _ERROR_SMOOTHING if self._step_count else 1.0
        self._recent_error += smoothing * ((error if error < 1 else 1.0) - self._recent_error)
        for dense in self._dense:
            dense.set_recent_error(self._recent_error)
        sizes = [direction.compute_direction(gradients) for direction in self._directions]
        decreases, squared_norms = zip(*sizes, strict=True)
        if any(direction.has_novel_inputs for direction in self._dense):
            for kernel in self._kernels:
                kernel.schedule.restart()
        if not TINY < sum(decreases) < math.inf:
            return
        self._measure_weights(weights)
        self._window[self._step_count % _WINDOW_STEP_COUNT] = (error, *decreases)
        self._step_count += 1
        means = self._window.sum(axis=0) / min(self._step_count, _WINDOW_STEP_COUNT)
        rates = self._shares / (np.maximum(means[1:], 0) + TINY)
        excess = float(rates @ decreases) / _BUDGET_RATIO_MAX
        budget = _BUDGET_PER_RATE * self._settings.learning_rate * means[0] ** _ERROR_EXPONENT
        rates *= budget / max(excess, 1.0) ** _SHORTENING_EXPONENT
        self._counter.add_operations(call_count=6)
        for direction, rate, weight_norm, squared_norm in zip(
            self._directions, rates.tolist(), self._weight_norms, squared_norms, strict=True
        ):
            if not squared_norm > TINY:
                continue
            if weight_norm > 0:
                is_head = HEAD_WEIGHT in direction.names
                limit = _HEAD_RELATIVE_STEP_MAX if is_head else _RELATIVE_STEP_MAX
                rate = min(rate, limit * weight_norm / math.sqrt(squared_norm))
            direction.apply_direction(weights, rate)

    def _measure_weights(self, weights: Weights) -> None:
        """A head that is all zero has no scale yet. Its first step sets one."""
        is_due = self._step_count % _NORM_INTERVAL_STEPS == 0
        for index, direction in enumerate(self._directions):
            if is_due or self._weight_norms[index] == 0:
                tensors = [weights[name] for name in direction.names]
                squared_norm = sum(float(np.vdot(tensor, tensor)) for tensor in tensors)
                if HEAD_WEIGHT not in direction.names:
                    squared_norm = max(squared_norm, _OUTPUT_NORM_MIN**2 * direction.output_count)
                self._weight_norms[index] = math.sqrt(squared_norm)
                self._counter.add_operations(sum(tensor.size for tensor in tensors), 0, 2)

    def _create_directions(self, gradients: Gradients) -> None:
        settings, counter = self._settings, self._counter
        head = gradients[HEAD_WEIGHT]
        row_count = len(head.inputs) if isinstance(head, FactoredGradient) else 1
        layers: dict[str, DenseDirection | KernelDirection] = {}
        for name, gradient in gradients.items():
            if isinstance(gradient, FactoredGradient):
                layers[name] = dense = DenseDirection(name, gradient, settings, counter)
                self._dense.append(dense)
            elif sum(side > 1 for side in expand_gradient(gradient).shape) > 1:
                kernel = KernelDirection(
                    name, gradient, row_count, settings, counter, self._generator
                )
                layers[name] = kernel
                self._kernels.append(kernel)
        shares = np.array([layer.multiply_add_count for layer in layers.values()], float)
        shares **= _SHARE_EXPONENT
        shares /= shares.sum()
        head_index = list(layers).index(HEAD_WEIGHT)
        shares[head_index] = max(shares[head_index], _HEAD_SHARE_MIN)
        self._directions = list(layers.values())
        covered = layers.keys() | {layer.bias_name for layer in layers.values()}
        if vector_names := [name for name in gradients if name not in covered]:
            self._directions.append(VectorDirection(vector_names, gradients))
            shares = np.append(shares, _VECTOR_SHARE)
        self._shares = shares
        self._weight_norms = [0.0] * len(shares)
        self._window = np.zeros((_WINDOW_STEP_COUNT, 1 + len(shares)))
