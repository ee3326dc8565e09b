"""Labels that are too few to train on alone. Their steps are added up, and not averaged.

They leave the running statistics alone. A box with a batch of frames fits them, and sends a part of
that change. One with fewer takes a step from the round's base for each, whose length is set by its
effect on its own labels. The coordinators continue the box's sum; see journal/pooled-steps.md.
"""

import math

import numpy as np

from mirabel.learning.model import scales
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.policy.settings import ScaleSettings
from mirabel.learning.training.class_prior import ClassPrior
from mirabel.learning.training.gradients import Batch, expand_gradient
from mirabel.learning.training.scale_gradients import ScaleGradients
from mirabel.learning.training.scale_optimizer import compute_head_rates

STEP_FRAME_COUNT = 4
# The sum over `n` labels is multiplied by `_RATE / (n + PRIOR_LABEL_COUNT)`.
_RATE = 24.0
PRIOR_LABEL_COUNT = 120
# Steps that agree would overshoot. Together they do at most this multiple of what each would alone.
_CORRECTION_MAX = 1.0
# Labels with less error in all give an update of zeros. As one of three contributors, their short
# step would bound the others'.
_ERROR_MIN = 0.1
FIT_STEP_COUNT_MIN = 20
# Most of a fit's change only suits its own frames, so even many boxes apply only this share.
_FIT_FRACTION_MAX = 0.8
_FIT_LABEL_COUNT = 96  # fits of fewer labels overshoot even in their mean


def compute_rate(label_count: float) -> float:
    return _RATE / (label_count + PRIOR_LABEL_COUNT)


def compute_fit_fraction(label_count: int) -> float:
    """The close adds these parts up to the fits' mean, shortened for the total of their labels."""
    fraction = _FIT_FRACTION_MAX * math.sqrt(min(label_count / _FIT_LABEL_COUNT, 1))
    return fraction * label_count / (label_count + PRIOR_LABEL_COUNT)


def compute_squared_norm_max(label_count: float, energy: float) -> float:
    """Bound a pooled step. `energy` is the sum of its terms' squared norms, with their rate."""
    return _CORRECTION_MAX * energy / compute_rate(label_count)


def limit_step(step: FloatArray, squared_norm_max: float) -> FloatArray:
    """A step's correction is its squared norm over its rate, so the factor has no square root."""
    squared_norm = float(step @ step)
    if squared_norm <= squared_norm_max:
        return step
    return step * np.float32(squared_norm_max / squared_norm)


class PooledSteps:
    """Serves one round."""

    def __init__(
        self,
        model: Model,
        base_weights: Weights,
        settings: ScaleSettings,
        prior: ClassPrior | None = None,
    ) -> None:
        self._model = model
        self._gradients = ScaleGradients(model, base_weights, prior)
        self._units = np.ones(model.parameter_count, np.float32)  # relative to a scale's
        for name, rates in compute_head_rates(model, base_weights, settings).items():
            model.view_parameters(self._units)[name][...] = rates / settings.learning_rate
        self._sum = np.zeros_like(self._units)
        self._energy = self._error = 0.0

    def add_batch(self, batch: Batch) -> None:
        """To first order, the batch's step lowers its loss by its error."""
        gradients, error = self._gradients.compute_gradients(batch, is_frozen=True)
        vector = np.zeros_like(self._sum)
        for name, tensor in self._model.view_parameters(vector).items():
            if name not in scales.STATISTIC_LIMITS:
                tensor[...] = expand_gradient(gradients[name])
        vector *= self._units
        if 0 < (norm := float(np.linalg.norm(vector.astype(np.float64)))) < math.inf:
            step = (vector / np.float64(norm) * self._units * (error / norm)).astype(np.float32)
            self._sum -= step
            self._error += error * len(batch.labels)
            self._energy += float(step @ step)

    def compute_delta(self, label_count: int) -> FloatArray:
        """Return the step of this box alone, whose update counts `label_count` labels."""
        if self._error < _ERROR_MIN:
            return np.zeros_like(self._sum)
        rate = compute_rate(label_count)
        squared_norm_max = compute_squared_norm_max(label_count, rate**2 * self._energy)
        return limit_step(self._sum * np.float32(rate), squared_norm_max)
