"""A worker's committed versions, with their predictions for the pools."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.data.pools import ScenePools
from mirabel.learning.backbone import Array, Weights
from mirabel.learning.model import Model

_BLOCK_ROW_COUNT = 512
_UNKNOWN = -1


class VersionCache:
    def __init__(self, model: Model, pools: ScenePools) -> None:
        self._model = model
        self._inputs = pools.inputs
        self._task_indices = np.empty(len(pools.labels), np.int64)
        for key, rows in pools.rows_by_pool.items():
            self._task_indices[rows.start : rows.stop] = key.task_index
        self.weights: dict[int, Weights] = {}
        self.delta_byte_counts: dict[int, int | None] = {}
        self._predictions: dict[int, NDArray[np.int16]] = {}

    def add_version(self, version: int, model_bytes: bytes, delta_byte_count: int | None) -> None:
        self.weights[version] = self._model.deserialize(model_bytes)
        self.delta_byte_counts[version] = delta_byte_count
        self._predictions[version] = np.full(len(self._inputs), _UNKNOWN, np.int16)

    def retain_versions(self, versions: Collection[int]) -> None:
        for version in self.weights.keys() - versions:
            del self.weights[version], self._predictions[version]

    def predict_labels(self, version: int, rows: Array) -> NDArray[np.int16]:
        """Return the answer to each pool row.

        Rounding depends on a batch's shape, so rows are always computed in the same blocks.
        """
        predictions = self._predictions[version]
        for block in np.unique(rows[predictions[rows] == _UNKNOWN] // _BLOCK_ROW_COUNT):
            part = slice(block * _BLOCK_ROW_COUNT, (block + 1) * _BLOCK_ROW_COUNT)
            prediction = self._model.predict(
                self.weights[version], self._inputs[part], self._task_indices[part]
            )
            predictions[part] = prediction.probabilities.argmax(axis=1)
        return predictions[rows]
