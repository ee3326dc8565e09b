"""The `oracle` policy: central training on every label so far, at no compute cost."""

from collections.abc import Iterable

import numpy as np

from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.messages import BoxServing
from mirabel.learning.backbone import Weights
from mirabel.learning.central import train_centrally
from mirabel.learning.examples import LabelledData
from mirabel.learning.settings import CentralSettings

# Recent traffic predicts the next round best. The rest of the sample prevents forgetting.
RECENT_FRACTION = 0.5
_SAMPLE_ROW_COUNT_MAX = 300_000


class Oracle:
    def __init__(self, context: SimulationContext, settings: CentralSettings) -> None:
        self._context = context
        self._settings = settings
        self._generator = np.random.default_rng(context.scenario.seed)
        self._labels = np.empty((0, 3), np.int64)  # as in `BoxServing.labels`

    def train_model(self, weights: Weights, boxes: Iterable[BoxServing]) -> Weights | None:
        """Return `weights` after this round's training, or `None` if it brought no label."""
        recent = np.array([label for box in boxes for label in box.labels], np.int64)
        if len(recent) == 0:
            return None
        self._labels = np.concatenate([self._labels, recent])
        count = min(self._settings.step_count * self._settings.batch_size, _SAMPLE_ROW_COUNT_MAX)
        recent_count = round(RECENT_FRACTION * count)
        sample = [
            self._generator.choice(recent, recent_count),
            self._generator.choice(self._labels, count - recent_count),
        ]
        rows, task_indices, labels = np.concatenate(sample).T
        model = self._context.model
        data = LabelledData(
            self._context.pools.inputs[rows],
            tuple(np.where(task_indices == task, labels, -1) for task in range(model.task_count)),
        )
        seed = int(self._generator.integers(2**32))
        return train_centrally(model, weights, data, self._settings, seed)
