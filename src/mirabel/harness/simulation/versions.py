"""A worker's committed versions, with their models' predictions for the pools."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from mirabel.box.storage.models import ModelFile
from mirabel.harness.data.pools import ScenePools
from mirabel.harness.simulation.messages import CommittedVersion
from mirabel.learning.backbone import Array, Weights
from mirabel.learning.model import Model
from mirabel.learning.variants import STABLE
from mirabel.wire.boxes import ModelPointer, VariantPointer

_BLOCK_ROW_COUNT = 512
_UNKNOWN = -1


class VersionCache:
    """Models are keyed by digest."""

    def __init__(self, model: Model, pools: ScenePools) -> None:
        self._model = model
        self._inputs = pools.inputs
        self._task_indices = np.empty(len(pools.labels), np.int64)
        for key, rows in pools.rows_by_pool.items():
            self._task_indices[rows.start : rows.stop] = key.task_index
        self._versions: dict[int, CommittedVersion] = {}
        self._predictions: dict[str, NDArray[np.int64]] = {}
        self.weights: dict[str, Weights] = {}
        self.delta_byte_counts: dict[str, int] = {}

    def add_version(self, version: CommittedVersion, contents: dict[str, bytes]) -> None:
        self._versions[version.version] = version
        for model in version.models.values():
            self.delta_byte_counts[model.digest] = model.delta_byte_count
        for digest, content in contents.items():
            self.weights[digest] = self._model.deserialize(content)
            self._predictions[digest] = np.full(len(self._inputs), _UNKNOWN)

    def retain_versions(self, versions: Collection[int]) -> None:
        models = [model for item in versions for model in self._versions[item].models.values()]
        for digest in self.weights.keys() - {model.digest for model in models}:
            del self.weights[digest], self._predictions[digest]

    def get_stable_file(self, version: int) -> ModelFile:
        return ModelFile(version, STABLE, self._versions[version].models[STABLE].digest)

    def create_pointer(self, version: int, box_id: str) -> ModelPointer:
        _, table, models = self._versions[version]
        offer = table.create_offer(version, box_id)
        variants = tuple(
            VariantPointer(
                item.variant,
                item.created_version,
                *models[item.variant][:2],
                task_indices=item.task_indices,
                contributor_count=item.contributor_count,
                error_rates=item.error_rates,
            )
            for item in offer.variants
        )
        return ModelPointer(
            version, *models[STABLE][:2], variants, offer.assigned_variant, offer.error_rates
        )

    def compute_answers(self, digest: str, rows: Array | slice) -> NDArray[np.int64]:
        """Return the answer to each pool row."""
        model, task_indices = self._model, self._task_indices[rows]
        prediction = model.predict(self.weights[digest], self._inputs[rows], task_indices)
        return model.decide_labels(prediction.probabilities, task_indices)

    def look_up_answers(self, digest: str, rows: Array) -> NDArray[np.int64]:
        """Like `compute_answers`, for rows that many requests share.

        Rounding depends on a batch's shape, so rows are always computed in the same blocks.
        """
        predictions = self._predictions[digest]
        for block in np.unique(rows[predictions[rows] == _UNKNOWN] // _BLOCK_ROW_COUNT):
            part = slice(block * _BLOCK_ROW_COUNT, (block + 1) * _BLOCK_ROW_COUNT)
            predictions[part] = self.compute_answers(digest, part)
        return predictions[rows]
