"""The `oracle` policy: central training on version 1's data and every label so far, at no cost."""

from collections.abc import Iterable

import numpy as np

from mirabel.harness.data.assets import draw_initial_data
from mirabel.harness.data.sources import open_source
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.messages import BoxServing
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally

# Recent traffic predicts the next round best. The rest of the sample prevents forgetting.
RECENT_FRACTION = 0.5
# A round with few labels gets a smaller fraction, so that it is not overfitted.
RECENT_EPOCH_COUNT_MAX = 40
_SAMPLE_ROW_COUNT_MAX = 300_000


class Oracle:
    def __init__(self, context: SimulationContext, settings: CentralSettings) -> None:
        scenario = context.scenario
        self._model = context.model
        self._settings = settings
        self._generator = np.random.default_rng(scenario.seed)
        initial = draw_initial_data(open_source(scenario.data, scenario.seed))
        self._inputs = np.concatenate([context.pools.inputs, initial.inputs])
        labels = np.stack(initial.labels)
        task_indices, rows = np.nonzero(labels >= 0)
        # As in `BoxServing.labels`, with rows of `_inputs`.
        self._labels = np.column_stack(
            [len(context.pools.inputs) + rows, task_indices, labels[task_indices, rows]]
        )

    def train_model(self, weights: Weights, boxes: Iterable[BoxServing]) -> Weights | None:
        """Return `weights` after this round's training, or `None` if it brought no label."""
        recent = np.array([label for box in boxes for label in box.labels], np.int64)
        if len(recent) == 0:
            return None
        self._labels = np.concatenate([self._labels, recent])
        drawn_count = self._settings.step_count * self._settings.batch_size
        recent_fraction = min(RECENT_FRACTION, RECENT_EPOCH_COUNT_MAX * len(recent) / drawn_count)
        count = min(drawn_count, _SAMPLE_ROW_COUNT_MAX)
        recent_count = round(recent_fraction * count)
        sample = [
            self._generator.choice(recent, recent_count),
            self._generator.choice(self._labels, count - recent_count),
        ]
        rows, task_indices, labels = np.concatenate(sample).T
        model = self._model
        data = LabelledData(
            self._inputs[rows],
            tuple(np.where(task_indices == task, labels, -1) for task in range(model.task_count)),
        )
        seed = int(self._generator.integers(2**32))
        return train_centrally(model, weights, data, self._settings, seed)
