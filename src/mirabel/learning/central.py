"""Training with all data in one process, for version 1 and the oracle."""

import math

import numpy as np

from mirabel.learning.backbone import FloatArray, Weights
from mirabel.learning.examples import LabelledData
from mirabel.learning.gradients import Batch, compute_gradients, expand_gradient
from mirabel.learning.model import Model
from mirabel.learning.settings import CentralSettings

_FIRST_MOMENT_DECAY = 0.9
_SECOND_MOMENT_DECAY = 0.99
_EPSILON = 1e-8
_WARMUP_STEP_COUNT = 20


def train_centrally(
    model: Model,
    weights: Weights,
    data: LabelledData,
    settings: CentralSettings,
    seed: int,
    update_buffers: bool = False,
) -> Weights:
    """Return `weights` after AdamW with a cosine schedule on uniform samples of `data`'s labels.

    Set `update_buffers` for version 1 only.
    """
    trained = {name: tensor.copy() for name, tensor in weights.items()}
    task_indices, rows = np.nonzero(np.stack(data.labels) >= 0)
    labels = np.stack(data.labels)[task_indices, rows]
    if len(rows) == 0:
        return trained
    generator = np.random.default_rng(seed)
    optimizers = {name: _AdamW(trained[name]) for name in model.parameter_shapes}
    for step in range(settings.step_count):
        sample = generator.integers(len(rows), size=settings.batch_size)
        batch = Batch(data.inputs[rows[sample]], task_indices[sample], labels[sample])
        rate = settings.learning_rate * min(1.0, (step + 1) / _WARMUP_STEP_COUNT)
        rate *= (1 + math.cos(math.pi * step / settings.step_count)) / 2
        for name, gradient in compute_gradients(model, trained, batch, update_buffers).items():
            optimizers[name].apply_step(expand_gradient(gradient), rate, settings.weight_decay)
    return trained


class _AdamW:
    """Updates one tensor in place."""

    def __init__(self, tensor: FloatArray) -> None:
        self._tensor = tensor
        self._first_moment = np.zeros_like(tensor)
        self._second_moment = np.zeros_like(tensor)
        self._step_count = 0

    def apply_step(self, gradient: FloatArray, rate: float, weight_decay: float) -> None:
        self._step_count += 1
        # The offset keeps both moments of an inactive unit out of the slow subnormal range.
        gradient = gradient + 1e-15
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
