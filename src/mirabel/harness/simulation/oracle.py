"""The `oracle` policy: central training at no cost, with one model for each input distribution.

It knows the distribution of every request, and answers with that distribution's model. A shared
model answers undrifted requests, and drifts without a model yet. journal/measure.md has the tuning.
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

# Of a sample: the round's labels, or a drift's. The rest is drawn from all, to prevent forgetting.
_TARGET_FRACTION = 0.5
# Few labels get a smaller fraction, so that they are not overfitted.
_TARGET_EPOCH_COUNT_MAX = 40
# A drift's model is fine-tuned from the shared one, with these fractions of its steps and its rate.
_DRIFT_STEP_FRACTION, _DRIFT_RATE_FRACTION = 0.1, 0.3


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
        self._contents: dict[int, bytes] = {}
        self._weights = context.read_weights(context.first_model.content)

    def train_models(self, boxes: Iterable[BoxServing], is_last_round: bool) -> dict[int, bytes]:
        """Return each model's file by distribution index, or none if the round had no label."""
        recent = np.array([label for box in boxes for label in box.labels], self._model.label_dtype)
        if len(recent) == 0:
            return {}
        self._labels = np.concatenate([self._labels, recent])
        # The last round's models answer no request.
        settings = replace(self._settings, step_count=1) if is_last_round else self._settings
        self._weights = self._train_model(recent, settings)
        models = {UNDRIFTED: self._weights}
        settings = replace(
            settings,
            step_count=math.ceil(_DRIFT_STEP_FRACTION * settings.step_count),
            learning_rate=_DRIFT_RATE_FRACTION * settings.learning_rate,
        )
        distributions = self._row_distributions[self._labels[:, 0].astype(np.intp)]
        for index in sorted(set(distributions[-len(recent) :].tolist()) - {UNDRIFTED}):
            models[index] = self._train_model(self._labels[distributions == index], settings)
        self._contents |= {
            index: self._model.serialize_version(item) for index, item in models.items()
        }
        return dict(self._contents)

    def _train_model(self, target_labels: Array, settings: CentralSettings) -> Weights:
        count = settings.step_count * settings.batch_size
        target_count = min(
            round(_TARGET_FRACTION * count), _TARGET_EPOCH_COUNT_MAX * len(target_labels)
        )
        all_labels = np.concatenate([self._initial_labels, self._labels])
        sample = [
            self._generator.choice(target_labels, target_count),
            self._generator.choice(all_labels, count - target_count),
        ]
        rows, task_indices, labels = np.concatenate(sample).T
        tasks = range(self._model.task_count)
        data = LabelledData(
            self._inputs[rows.astype(np.intp)],
            tuple(np.where(task_indices == task, labels, -1) for task in tasks),
        )
        seed = int(self._generator.integers(2**32))
        return train_centrally(self._model, self._weights, data, settings, seed)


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
