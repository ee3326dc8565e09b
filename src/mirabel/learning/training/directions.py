"""Each layer's descent direction: its gradient, whitened by the covariance of its inputs.

A layer with a bias is treated as `(x - mean) @ W + b`, so that a change of `W` leaves the mean
output alone. `compute_direction` keeps the direction and returns its `DirectionSize`.
`apply_direction` then subtracts a multiple of it from the tensors in `names`, and their bias.
"""

import math
import statistics
from collections import deque
from typing import NamedTuple

import numpy as np

from mirabel.learning.model.backbone import (
    FactoredGradient,
    FloatArray,
    Gradient,
    Gradients,
    KernelGradient,
    Weights,
)
from mirabel.learning.policy.settings import WhiteningSettings
from mirabel.learning.training.gradients import expand_gradient, subtract_product
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.whitening import TINY, InputMoment

# A row's leverage is its product with its whitened self, over the residual variance: about 1.
# Every row pulls the bias the same way, so its curvature is large and it gets far less.
_BIAS_LEVERAGE = 0.03
# A new drift moves the units' mean outputs. A dense bias gets this much more, times the square of
# the recent error.
_DRIFT_BIAS_LEVERAGE = 0.5
_LEVERAGE_OFFSET = 0.5
_NOVEL_LEVERAGE_RATIO = 2.0
_LEVERAGE_SMOOTHING = 0.2

_REFRESH_ROW_COUNT = 32
_REFRESH_STEP_COUNT_MAX = 64
_REFRESH_AGE_FRACTION = 0.5
_RESTART_AGE = 6


class DirectionSize(NamedTuple):
    decrease: float  # of the batch's loss, to first order
    squared_norm: float


class RefreshSchedule:
    """A moment is refreshed often after its inputs changed, and then ever more rarely."""

    def __init__(self) -> None:
        self._age = self._due_age = 0  # in steps

    def restart(self) -> None:
        self._age = self._due_age = min(self._age, _RESTART_AGE)

    def advance_step(self) -> bool:
        """Return whether this step refreshes the moment."""
        self._age += 1
        if is_due := self._age >= self._due_age:
            interval = min(1 + int(_REFRESH_AGE_FRACTION * self._age), _REFRESH_STEP_COUNT_MAX)
            self._due_age = self._age + interval
        return is_due


class DenseDirection:
    """Whitens the rows of a factored gradient, which is cheaper than whitening their product."""

    def __init__(
        self,
        name: str,
        gradient: FactoredGradient,
        settings: WhiteningSettings,
        counter: OperationCounter,
    ) -> None:
        self._name, self.names = name, [name]
        self._counter = counter
        self._inputs, self._outputs, self.bias_name, self._is_transposed = gradient
        self._moment = InputMoment(self._inputs.shape[1], bool(self.bias_name), settings, counter)
        self._schedule = RefreshSchedule()
        self._batches: deque[FloatArray] = deque()  # the newest that the moment has not absorbed
        self._mean_leverage = 1.0
        self._bias_leverage = _BIAS_LEVERAGE
        self.has_novel_inputs = False
        self.multiply_add_count = self._inputs.size * self._outputs.shape[1]
        self.output_count = self._outputs.shape[1]

    def set_recent_error(self, error: float) -> None:
        """`error` is from 0 to 1."""
        self._bias_leverage = _BIAS_LEVERAGE + _DRIFT_BIAS_LEVERAGE * error**2

    def compute_direction(self, gradients: Gradients) -> DirectionSize:
        gradient = gradients[self._name]
        if not isinstance(gradient, FactoredGradient) or len(gradient.inputs) == 0:
            # The module's control flow skipped this layer, or used it twice.
            self._inputs, self._outputs = self._inputs[:0], self._outputs[:0]
            self.has_novel_inputs = False
            return DirectionSize(0.0, 0.0)
        inputs, outputs = gradient.inputs, gradient.output_gradients
        self._batches.append(inputs)
        if (len(self._batches) - 1) * len(inputs) >= _REFRESH_ROW_COUNT:
            self._batches.popleft()
        if self._schedule.advance_step():
            self._refresh_moment()
        leverages = self._whiten_inputs(inputs)
        leverage = statistics.median_low(leverages.tolist())  # one replayed row is no change
        is_novel = leverage > _NOVEL_LEVERAGE_RATIO * self._mean_leverage
        self.has_novel_inputs = is_novel and bool(self._batches)
        if self.has_novel_inputs:
            self._schedule.restart()
            self._refresh_moment()
            leverages = self._whiten_inputs(inputs)
        if math.isfinite(leverage):
            leverage = min(leverage, _NOVEL_LEVERAGE_RATIO**3 * self._mean_leverage)
            self._mean_leverage += _LEVERAGE_SMOOTHING * (leverage - self._mean_leverage)
        # As in normalised LMS: an unusual row, such as one of a rare task, gets a bounded step.
        divisors = leverages + _LEVERAGE_OFFSET
        self._outputs = outputs / divisors[:, None]
        self._counter.add_operations(0, 3 * outputs.size, 10)
        # Whitened rows are nearly orthogonal, so the products of two different rows are left out.
        decreases = np.vecdot(self._outputs, outputs) * (leverages + self._bias_leverage)
        squared_norm = float(decreases @ (1 / divisors)) / self._moment.residual_variance
        return DirectionSize(float(decreases.sum()), squared_norm)

    def apply_direction(self, weights: Weights, rate: float) -> None:
        moment, inputs = self._moment, self._inputs
        outputs = self._outputs * (rate / moment.residual_variance)
        if self.bias_name:
            bias = weights[self.bias_name]
            bias += (
                inputs @ moment.mean - self._bias_leverage * moment.residual_variance
            ) @ outputs
        factors = (outputs, inputs) if self._is_transposed else (inputs, outputs)
        subtract_product(weights[self._name], *factors)

    def amplify_update(self, delta: Weights, gain: float) -> None:
        """Lengthen the change along the weak input directions, by `1 + gain`.

        Every box fits the top directions, but only those weak ones that its own rows span. The
        fleet's average would therefore shorten the latter.
        """
        tensor, mean = delta[self._name], self._moment.mean
        matrix = tensor if self._is_transposed else tensor.T
        coefficients, basis = self._moment.factor_shrinkage(matrix)
        if self.bias_name:
            bias = delta[self.bias_name]
            bias -= gain * (matrix @ mean - coefficients @ (basis @ mean))
        # This is in place and in the tensor's own layout, since new pages cost more than the rest.
        tensor *= 1 + gain
        factors = (gain * coefficients.T, basis)
        subtract_product(tensor, *(factors if self._is_transposed else factors[::-1]))

    def charge_amplification(self) -> None:
        size = self.output_count * len(self._moment.mean)
        self._counter.add_operations((2 * self._moment.rank + 1) * size, 4 * size, 8)

    def _refresh_moment(self) -> None:
        self._moment.add_rows(np.concatenate(self._batches))
        self._batches.clear()

    def _whiten_inputs(self, inputs: FloatArray) -> FloatArray:
        """Keep the whitened rows, and return their leverages."""
        centered = inputs - self._moment.mean
        self._inputs = self._moment.whiten_rows(centered)
        self._counter.add_operations(0, 2 * inputs.size, 3)
        leverages: FloatArray = np.vecdot(self._inputs, centered) / self._moment.residual_variance
        return leverages


class KernelDirection:
    """Whitens each output's row of an expanded gradient, by a sample of the layer's inputs.

    If the backbone gives no inputs, the gradient's rows stand in for them, as in Shampoo: each is a
    weighted sum of inputs.
    """

    def __init__(
        self,
        name: str,
        gradient: Gradient,
        row_count: int,
        settings: WhiteningSettings,
        counter: OperationCounter,
        generator: np.random.Generator,
    ) -> None:
        self._name, self.names = name, [name]
        self._counter = counter
        self._generator = generator
        values = expand_gradient(gradient)
        self.bias_name = None
        if isinstance(gradient, KernelGradient):
            self.bias_name, row_count = gradient.bias_name, gradient.position_count
        self._moment = InputMoment(values[0].size, bool(self.bias_name), settings, counter)
        self._direction = self._bias_direction = np.zeros(0, np.float32)
        self.schedule = RefreshSchedule()
        self.multiply_add_count = row_count * values.size
        self.output_count = len(values)

    def compute_direction(self, gradients: Gradients) -> DirectionSize:
        gradient, moment = gradients[self._name], self._moment
        values = expand_gradient(gradient)
        rows = values.reshape(len(values), -1)
        if self.schedule.advance_step():
            moment.add_rows(self._sample_inputs(gradient, rows))
        self._counter.add_operations(0, 2 * rows.size, 4)
        if not self.bias_name:
            self._direction, bias_decrease = moment.whiten_rows(rows), 0.0
        else:
            bias_gradient = expand_gradient(gradients[self.bias_name])
            rows = rows - np.outer(bias_gradient, moment.mean)
            self._direction = moment.whiten_rows(rows)
            shift = _BIAS_LEVERAGE * moment.residual_variance * bias_gradient
            self._bias_direction = shift - self._direction @ moment.mean
            bias_decrease = float(shift @ bias_gradient)
            self._counter.add_operations(0, 3 * rows.size, 6)
        decrease = float(np.vdot(self._direction, rows)) + bias_decrease
        return DirectionSize(decrease, float(np.vdot(self._direction, self._direction)))

    def apply_direction(self, weights: Weights, rate: float) -> None:
        tensor = weights[self._name]
        self._direction *= rate
        tensor -= self._direction.reshape(tensor.shape)
        self._direction = np.zeros(0, np.float32)  # it is as large as the weights
        if self.bias_name:
            bias = weights[self.bias_name]
            bias -= rate * self._bias_direction

    def _sample_inputs(self, gradient: Gradient, rows: FloatArray) -> FloatArray:
        self._counter.add_operations(call_count=20)
        if isinstance(gradient, KernelGradient):
            return gradient.sample_inputs(_REFRESH_ROW_COUNT, self._generator)
        sample = rows[self._generator.integers(len(rows), size=_REFRESH_ROW_COUNT)]
        scaled: FloatArray = sample / (np.linalg.norm(rows) + TINY)
        return scaled


class VectorDirection:
    """The plain gradient of all vectors that are no layer's bias, such as normalisation scales."""

    def __init__(self, names: list[str], gradients: Gradients) -> None:
        self.names = names
        self.output_count = sum(expand_gradient(gradients[name]).size for name in names)
        self._gradients: list[FloatArray] = []

    def compute_direction(self, gradients: Gradients) -> DirectionSize:
        self._gradients = [expand_gradient(gradients[name]) for name in self.names]
        decrease = sum(float(np.vdot(gradient, gradient)) for gradient in self._gradients)
        return DirectionSize(decrease, decrease)

    def apply_direction(self, weights: Weights, rate: float) -> None:
        for name, gradient in zip(self.names, self._gradients, strict=True):
            tensor = weights[name]
            tensor -= rate * gradient
