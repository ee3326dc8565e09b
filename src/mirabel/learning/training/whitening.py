"""A cheap estimate of the inverse covariance of one layer's inputs.

K-FAC multiplies a layer's gradient by the inverse covariance of its inputs. Only the few largest
eigenvalues limit the step, so only those are tracked. See journal/local-optimizer.md.
"""

import math

import numpy as np

from mirabel.learning.model.backbone import FloatArray
from mirabel.learning.policy.settings import WhiteningSettings
from mirabel.learning.training.operations import OperationCounter

TINY = 1e-30
# This part of the variance in the top directions counts as residual. It bounds the gain when the
# inputs have a lower rank than the estimate.
_RESIDUAL_FLOOR = 0.02
_RELATIVE_VARIANCE_MIN = 1e-6  # of the mean square; below it, the variance is rounding error
# In a narrow layer, more directions would include those that tell the classes apart.
_RANK_FRACTION_MAX = 0.25
_EIGH_MULTIPLY_ADDS = 80  # times the cube of the side


class InputMoment:
    """The inputs' mean, and the top eigenvectors of their covariance by incremental PCA.

    Without `is_centered`, the mean stays zero and the second moment replaces the covariance.
    """

    def __init__(
        self, width: int, is_centered: bool, settings: WhiteningSettings, counter: OperationCounter
    ) -> None:
        self._is_centered = is_centered
        self._settings = settings
        self._counter = counter
        self.rank = min(settings.rank, math.ceil(_RANK_FRACTION_MAX * width))
        self._variance = 0.0  # summed over the inputs
        # Orthogonal rows, such that `basis.T @ basis` approximates the covariance.
        self._basis = np.zeros((0, width), np.float32)
        self._shrinkage = self._basis.T
        self.row_count = 0
        self.mean = np.zeros(width, np.float32)
        self.residual_variance = 1.0  # what `whiten_rows` leaves of a typical centred row

    def whiten_rows(self, rows: FloatArray) -> FloatArray:
        """Shrink the top directions toward the level of the others."""
        self._counter.add_operations(2 * rows.size * len(self._basis), 2 * rows.size, 3)
        whitened: FloatArray = np.matmul(*self.factor_shrinkage(rows))
        return np.subtract(rows, whitened, out=whitened)

    def factor_shrinkage(self, rows: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return two matrices whose product `whiten_rows` subtracts from `rows`."""
        return rows @ self._shrinkage, self._basis

    def add_rows(self, rows: FloatArray) -> None:
        """Rows that are all zero or not all finite change nothing."""
        settings, (row_count, width) = self._settings, rows.shape
        energy = float(np.vdot(rows, rows)) / row_count
        if not TINY < energy < math.inf:
            return
        old_count = min(self.row_count, settings.memory_rows)
        old_energy = self._variance + float(self.mean @ self.mean) + TINY
        # Larger inputs of the past would otherwise hide the directions of today's.
        decay = min(old_count / (old_count + row_count), energy / old_energy)
        row_mean = rows.mean(axis=0) if self._is_centered else self.mean
        shift = row_mean - self.mean
        new_rows = np.concatenate([rows - row_mean, shift[None] * math.sqrt(decay * row_count)])
        new_rows *= math.sqrt((1 - decay) / row_count)
        stacked = np.concatenate([self._basis * math.sqrt(decay), new_rows])
        values, self._basis = self._find_top_directions(stacked)
        self.row_count += row_count
        self.mean = row_mean - decay * shift
        self._variance = decay * self._variance + float(np.vdot(new_rows, new_rows))
        residual = self._variance - (1 - _RESIDUAL_FLOOR) * float(values.sum())
        self.residual_variance = max(residual, _RELATIVE_VARIANCE_MIN * energy)
        level = settings.damping * self.residual_variance / width
        self._shrinkage = np.ascontiguousarray(self._basis.T / (values + level))

    def _find_top_directions(self, rows: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the top eigenvalues of `rows.T @ rows`, and its eigenvectors times their roots."""
        rank, side = self.rank, min(rows.shape)
        count = (side + rank) * rows.size + _EIGH_MULTIPLY_ADDS * side**3
        self._counter.add_operations(count, 4 * rows.size, 25)
        is_wide = side == len(rows)
        values, vectors = np.linalg.eigh(rows @ rows.T if is_wide else rows.T @ rows)
        values, vectors = np.maximum(values[-rank:], 0), vectors[:, -rank:].T
        return values, vectors @ rows if is_wide else vectors * np.sqrt(values)[:, None]
