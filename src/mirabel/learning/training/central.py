"""Training with all data in one process, for version 1 and the oracle."""

import math
from collections.abc import Callable

import numpy as np

from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.adam import AdamW
from mirabel.learning.training.augmentation import augment_images
from mirabel.learning.training.gradients import Batch, compute_gradients, expand_gradient

_WARMUP_STEP_COUNT = 20


def train_centrally(
    model: Model,
    weights: Weights,
    data: LabelledData,
    settings: CentralSettings,
    seed: int,
    update_buffers: bool = False,
    on_step: Callable[[], None] = lambda: None,
    augments: bool = False,
) -> Weights:
    """Return `weights` after AdamW with a cosine schedule on uniform samples of `data`'s labels.

    Set `update_buffers` for version 1 only, and `augments` for UINT8 images only.
    """
    trained = {name: tensor.copy() for name, tensor in weights.items()}
    task_indices, rows = np.nonzero(np.stack(data.labels) >= 0)
    labels = np.stack(data.labels)[task_indices, rows]
    if len(rows) == 0:
        return trained
    generator = np.random.default_rng(seed)
    optimizers = {name: AdamW(trained[name]) for name in model.parameter_shapes}
    for step in range(settings.step_count):
        sample = generator.integers(len(rows), size=settings.batch_size)
        inputs = data.inputs[rows[sample]]
        inputs = augment_images(inputs, generator) if augments else inputs
        batch = Batch(inputs, task_indices[sample], labels[sample])
        rate = settings.learning_rate * min(1.0, (step + 1) / _WARMUP_STEP_COUNT)
        rate *= (1 + math.cos(math.pi * step / settings.step_count)) / 2
        for name, gradient in compute_gradients(
            model, trained, batch, update_buffers
        ).gradients.items():
            optimizers[name].apply_step(expand_gradient(gradient), rate, settings.weight_decay)
        on_step()
    return trained
