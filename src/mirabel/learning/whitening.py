"""A cheap preconditioner for one dense layer's gradient.

K-FAC multiplies the gradient by the inverse second moments of the layer's inputs and of its output
gradients. Here the first is an online low-rank estimate, because only its few largest eigenvalues
limit the learning rate, and the second is a diagonal. See journal/local-optimizer.md.
"""

import math
from collections import deque

import numpy as np

from mirabel.learning.backbone import FactoredGradient, FloatArray
from mirabel.learning.operations import OperationCounter
from mirabel.learning.settings import WhiteningSettings

_TINY = 1e-20
# This part of the energy in the top directions counts as residual. It bounds the gain when the
# inputs have a lower rank than the estimate.
_RESIDUAL_FLOOR = 0.05
# The moment absorbs the last few batches at this interval, or at once if the inputs look new.
_REFRESH_STEP_COUNT = 16
_REFRESH_BATCH_COUNT = 4
_REFRESH_LEVERAGE_RATIO = 2.0
_LEVERAGE_SMOOTHING = 0.2
_OUTPUT_SMOOTHING = 0.03
_OUTPUT_DAMPING = 0.1
# A row's energy is clipped to this multiple of the median of its batch, and the old moment's to
# this multiple of the new rows'. Without both, one outlier would suppress steps for hours.
_ENERGY_RATIO_MAX = 16.0


class InputMoment:
    """The top eigenvectors of the inputs' second moment, tracked by incremental PCA."""

    def __init__(self, width: int, settings: WhiteningSettings, counter: OperationCounter) -> None:
        self._rank = settings.rank
        self._memory_rows = settings.memory_rows
        self._damping = settings.damping
        self._row_count = 0
        # Orthogonal rows, such that `basis.T @ basis` approximates the moment.
        self._basis = np.zeros((0, width), np.float32)
        self._inverse_eigenvalues = np.zeros(0, np.float32)
        self._energy = 0.0
        self._residual_energy = _TINY
        self._counter = counter

    def whiten_rows(self, rows: FloatArray) -> FloatArray:
        """Shrink the top directions toward the level of the others, and divide by the energy left.

        The product of a typical row with its result, its leverage, is then about 1.
        """
        self._counter.add_operations(2 * rows.size * len(self._basis), 8 * rows.size, 14)
        whitened: FloatArray = ((rows @ self._basis.T) * self._inverse_eigenvalues) @ self._basis
        np.subtract(rows, whitened, out=whitened)
        whitened /= self._residual_energy
        return whitened

    def add_rows(self, rows: FloatArray) -> None:
        old_count = min(self._row_count, self._memory_rows)
        decay = old_count / (old_count + len(rows))
        energies = np.square(rows, dtype=np.float64).sum(axis=1)
        clipped = np.minimum(energies, _ENERGY_RATIO_MAX * np.median(energies))
        if not 0 < (energy := float(clipped.mean())) < math.inf:
            return
        decay = min(decay, _ENERGY_RATIO_MAX * energy / max(self._energy, _TINY))
        scales = np.sqrt(clipped / (energies + _TINY) * (1 - decay) / len(rows))
        rows = rows * scales.astype(np.float32)[:, None]
        stacked = np.concatenate([self._basis * math.sqrt(decay), rows])
        size, width = stacked.shape
        # A symmetric product, the new basis, and a symmetric eigendecomposition.
        self._counter.add_operations(size * (size + self._rank) * width + 80 * size**3, 0, 30)
        gram = stacked @ stacked.T
        if not np.isfinite(gram).all():
            return
        values, vectors = np.linalg.eigh(gram)
        values = np.maximum(values[-self._rank :], 0)
        self._basis = vectors[:, -self._rank :].T @ stacked
        self._row_count += len(rows)
        self._energy = decay * self._energy + float(np.vdot(rows, rows))
        top_energy = (1 - _RESIDUAL_FLOOR) * float(values.sum())
        self._residual_energy = max(self._energy - top_energy, _TINY)
        self._inverse_eigenvalues = 1 / (values + self._damping * self._residual_energy / width)


class LayerPreconditioner:
    """Keeps its statistics across rounds, since a commit changes them little."""

    def __init__(
        self, gradient: FactoredGradient, settings: WhiteningSettings, counter: OperationCounter
    ) -> None:
        self.moment = InputMoment(gradient.inputs.shape[1], settings, counter)
        self.moment.add_rows(gradient.inputs)
        self._batches: deque[FloatArray] = deque(maxlen=_REFRESH_BATCH_COUNT)
        self._step_count = 0  # since the last refresh
        self._mean_leverage = 1.0
        self._output_energies = np.zeros(gradient.output_gradients.shape[1], np.float32)

    def whiten_inputs(self, inputs: FloatArray) -> FloatArray:
        self._batches.append(inputs)
        self._step_count += 1
        whitened = self.moment.whiten_rows(inputs)
        leverage = float(np.vdot(whitened, inputs)) / len(inputs)
        is_new = leverage > _REFRESH_LEVERAGE_RATIO * self._mean_leverage
        if is_new or self._step_count >= _REFRESH_STEP_COUNT:
            self.moment.add_rows(np.concatenate(self._batches))
            self._batches.clear()
            self._step_count = 0
            whitened = self.moment.whiten_rows(inputs)
        if math.isfinite(leverage):
            self._mean_leverage += _LEVERAGE_SMOOTHING * (leverage - self._mean_leverage)
        # As in normalised LMS: an unusual row, such as one of a rare task, gets a bounded step.
        whitened /= 1 + np.abs(np.vecdot(whitened, inputs))[:, None]
        return whitened

    def equalize_outputs(self, gradients: FloatArray, exponent: float) -> FloatArray:
        """Give units with small gradients longer steps, at the same expected loss decrease."""
        energies = self._output_energies
        if np.isfinite(latest := np.square(gradients).sum(axis=0)).all():
            energies += _OUTPUT_SMOOTHING * (latest - energies)
        relative = energies * (len(energies) / (float(energies.sum()) + _TINY))
        gains = (relative + _OUTPUT_DAMPING) ** -exponent
        gains *= len(gains) / max(float(relative @ gains), 1.0)
        return gradients * gains.astype(np.float32)
