"""AdamW (Loshchilov and Hutter, 2019), for scales, central training and `fedavg-adam`."""

import math

import numpy as np

from mirabel.learning.model.backbone import FloatArray

# The element-wise passes that a step is charged: those of a fused kernel, which writes both moments
# and needs the expanded gradient. The code below takes more, so the price favours the baseline.
PASS_COUNT = 3

_FIRST_MOMENT_DECAY = 0.9
_SECOND_MOMENT_DECAY = 0.99
_EPSILON = 1e-8


class AdamW:
    """Updates one tensor in place."""

    def __init__(self, tensor: FloatArray) -> None:
        self._tensor = tensor
        self._first_moment = np.zeros_like(tensor)
        self._second_moment = np.zeros_like(tensor)
        self._step_count = 0

    def apply_step(
        self, gradient: FloatArray, rate: float | FloatArray, weight_decay: float
    ) -> None:
        self._step_count += 1
        # The offset keeps both moments of an inactive unit out of the slow subnormal range.
        gradient = np.asarray(gradient + 1e-15)  # the sum is a scalar if it has no dimensions
        self._first_moment *= _FIRST_MOMENT_DECAY
        self._first_moment += gradient
        self._second_moment *= _SECOND_MOMENT_DECAY
        self._second_moment += np.square(gradient, out=gradient)
        # Both moments are undivided sums; these factors turn them into unbiased means.
        first_scale = (1 - _FIRST_MOMENT_DECAY) / (1 - _FIRST_MOMENT_DECAY**self._step_count)
        second_scale = (1 - _SECOND_MOMENT_DECAY) / (1 - _SECOND_MOMENT_DECAY**self._step_count)
        step = np.sqrt(self._second_moment, out=gradient)
        step += _EPSILON / math.sqrt(second_scale)
        np.divide(self._first_moment, step, out=step)
        step *= rate * first_scale / math.sqrt(second_scale)
        if weight_decay:
            self._tensor *= 1 - rate * weight_decay
        self._tensor -= step
