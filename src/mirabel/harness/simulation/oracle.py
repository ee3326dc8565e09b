"""The `oracle` policy: central training at no cost, with one model for each input distribution.

It knows the distribution of every request, and answers with that distribution's model. A drift
that has no model yet is answered by the undrifted one. journal/measure.md has the tuning.
"""

import math
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from mirabel.harness.data.assets import draw_initial_data
from mirabel.harness.data.pools import UNDRIFTED
from mirabel.harness.data.sources import open_source
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.messages import BoxServing, CommittedVersion
from mirabel.harness.simulation.versions import VersionCache
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import PreparedModel
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally

# Of a model's sample: its own distribution's labels. The rest is version 1's data and all labels.
_OWN_FRACTION = 0.5
# A distribution with few labels gets a smaller fraction, so that they are not overfitted.
_OWN_EPOCH_COUNT_MAX = 40
# A model's steps in a round are this multiple of the square root of its new labels.
_STEP_FACTOR = 10


class Oracle:
    def __init__(self, context: SimulationContext, settings: CentralSettings) -> None:
        scenario, pools = context.scenario, context.pools
        self._model = context.model
        self._settings = settings
        self._generator = np.random.default_rng(scenario.seed)
        self._row_distributions = pools.compute_distribution_indices()
        initial = draw_initial_data(open_source(scenario.data, scenario.seed))
        self._inputs = np.concatenate([pools.inputs, initial.inputs])
        labels = np.stack(initial.labels)
        task_indices, rows = np.nonzero(labels >= 0)
        # As in `BoxServing.labels`, with rows of `_inputs`.
        self._initial_labels = np.column_stack(
            [len(pools.inputs) + rows, task_indices, labels[task_indices, rows]]
        )
        self._labels = self._initial_labels[:0]
        self._weights = {UNDRIFTED: context.read_weights(context.first_model.content)}

    def train_models(self, boxes: Iterable[BoxServing]) -> dict[int, bytes]:
        """Return every model's file by distribution index, or none if the round had no label."""
        recent = np.array([label for box in boxes for label in box.labels], np.int64)
        if len(recent) == 0:
            return {}
        self._labels = np.concatenate([self._labels, recent])
        counts = np.bincount(self._row_distributions[recent[:, 0]])
        counts[UNDRIFTED] += 1  # its digest identifies the version, so it always has to change
        for index in np.flatnonzero(counts).tolist():
            self._weights[index] = self._train_model(index, counts[index])
        return {index: self._model.serialize(item) for index, item in self._weights.items()}

    def _train_model(self, distribution_index: int, new_label_count: int) -> Weights:
        step_count = round(_STEP_FACTOR * math.sqrt(new_label_count))
        settings = replace(self._settings, step_count=min(step_count, self._settings.step_count))
        is_own = self._row_distributions[self._labels[:, 0]] == distribution_index
        data = self._draw_sample(self._labels[is_own], settings.step_count * settings.batch_size)
        weights = self._weights.get(distribution_index, self._weights[UNDRIFTED])
        seed = int(self._generator.integers(2**32))
        return train_centrally(self._model, weights, data, settings, seed)

    def _draw_sample(self, own_labels: Array, count: int) -> LabelledData:
        own_count = min(round(_OWN_FRACTION * count), _OWN_EPOCH_COUNT_MAX * len(own_labels))
        all_labels = np.concatenate([self._initial_labels, self._labels])
        sample = [
            self._generator.choice(own_labels, own_count),
            self._generator.choice(all_labels, count - own_count),
        ]
        rows, task_indices, labels = np.concatenate(sample).T
        tasks = range(self._model.task_count)
        return LabelledData(
            self._inputs[rows], tuple(np.where(task_indices == task, labels, -1) for task in tasks)
        )


class OracleVersionCache(VersionCache):
    """Answers each row with the version's model for that row's distribution."""

    def __init__(self, context: SimulationContext) -> None:
        super().__init__(context)
        self._row_distributions = context.pools.compute_distribution_indices()
        self._drift_models: dict[str, dict[int, PreparedModel]] = {}  # by the version's digest

    def add_version(self, version: CommittedVersion) -> None:
        super().add_version(version)
        for digest in self._drift_models.keys() - self.weights.keys():
            del self._drift_models[digest]
        self._drift_models[version.stored.model.digest] = {
            index: self._model.prepare(self._read_weights(content), thread_count=1)
            for index, content in version.oracle_contents.items()
        }

    def compute_answers(self, digest: str, rows: Array, task_indices: Array) -> Array:
        answers = super().compute_answers(digest, rows, task_indices)
        for index, model in self._drift_models[digest].items():
            if (mask := self._row_distributions[rows] == index).any():
                answers[mask] = self._run_model(model, rows[mask], task_indices[mask])
        return answers
