"""A box's weights during one round, and the update that they amount to."""

import functools
from collections.abc import Callable

import numpy as np

from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.model import Model

_MEAN_INTERVAL_STEPS = 12


class Trajectory:
    """The local iterate, and the mean of its past values.

    Along directions that have converged the two agree. Their difference is therefore the progress
    along directions that had too few steps, and only those are extrapolated. One box would also
    amplify its noise, but the fleet's average removes that.
    """

    def __init__(self, model: Model, base_weights: Weights, extrapolation: float) -> None:
        self._model = model
        self.base_weights = base_weights
        self._extrapolation = extrapolation
        self._mean = np.zeros(0, np.float32)  # until `vector` exists
        self._shifts: Weights = {}
        self.step_count = 0

    @functools.cached_property
    def vector(self) -> FloatArray:
        """Most boxes take no step in most rounds, and then copy no weights."""
        vector = self._model.flatten_parameters(self.base_weights)
        self._mean = vector.copy() if self._extrapolation else vector
        return vector

    @functools.cached_property
    def weights(self) -> Weights:
        return self._model.replace_parameters(self.base_weights, self.vector)

    def restart(self, shifts: Weights) -> None:
        """Discard the steps so far, and continue from the base plus `shifts`, by tensor."""
        for name, tensor in self._model.view_parameters(self.vector).items():
            tensor[...] = self.base_weights[name] + shifts.get(name, 0)
        self._mean[:] = self.vector
        self._shifts = shifts
        self.step_count = 0

    def record_step(self) -> int:
        """Call this after each change to `weights`. Return the elements that it computed."""
        self.step_count += 1
        sample_count, remainder = divmod(self.step_count, _MEAN_INTERVAL_STEPS)
        if remainder or not self._extrapolation:
            return 0
        self._mean -= self.vector
        self._mean *= 1 - 1 / sample_count
        self._mean += self.vector
        return 3 * len(self._mean)

    def compute_delta(
        self, finish_update: Callable[[Weights], None], step_factor: float = 1.0
    ) -> FloatArray:
        """The optimiser's `finish_update` and `step_factor` change the steps, not the shifts."""
        delta = self.vector - self._mean
        delta *= self._extrapolation
        delta += self.vector
        tensors = self._model.view_parameters(delta)
        for name, tensor in tensors.items():
            tensor -= self.base_weights[name]
        for name, shift in self._shifts.items():
            tensors[name][...] -= shift
        finish_update(tensors)
        if step_factor != 1:
            delta *= step_factor
        for name, shift in self._shifts.items():
            tensors[name][...] += shift
        return delta
