"""A worker's committed versions, with their models' predictions for the pools."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from mirabel.box.storage.models import ModelFile
from mirabel.coordinator.fleet.offers import create_box_pointer
from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.messages import CommittedVersion
from mirabel.learning.exchange.variants import STABLE, VariantTable
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.model import PreparedModel
from mirabel.wire.boxes import ModelPointer

_BLOCK_ROW_COUNT = 512
_UNKNOWN = -1


class VersionCache:
    """Models are keyed by digest."""

    def __init__(self, context: SimulationContext) -> None:
        self._model, pools = context.model, context.pools
        self._read_weights = context.read_weights
        self._inputs = pools.inputs
        self._versions: dict[int, tuple[StoredVersion, VariantTable]] = {}
        self._predictions: dict[str, NDArray[np.int64]] = {}  # [rows, tasks]
        self._prepared: dict[str, PreparedModel] = {}
        self._features: dict[str, tuple[FloatArray, NDArray[np.bool]]] = {}  # by row; by block
        self.weights: dict[str, Weights] = {}
        self.delta_byte_counts: dict[str, int] = {}  # by the model that the delta rebuilds

    def add_version(self, version: CommittedVersion) -> None:
        stored, delta_byte_counts = version.stored, version.delta_byte_counts
        self._versions[stored.version] = (stored, version.table)
        for model in stored.models.values():
            if model.delta is not None and model.delta.digest in delta_byte_counts:
                self.delta_byte_counts[model.model.digest] = delta_byte_counts[model.delta.digest]
        for digest, content in version.model_contents.items():
            self.weights[digest] = self._read_weights(content)
            self._predictions[digest] = np.full(
                (len(self._inputs), self._model.task_count), _UNKNOWN, self._model.label_dtype
            )

    def retain_versions(self, versions: Collection[int]) -> None:
        keys = [key for version in versions for key in self._versions[version][0].list_keys()]
        for digest in self.weights.keys() - {key.digest for key in keys}:
            del self.weights[digest], self._predictions[digest]
            self._features.pop(digest, None)
            self._prepared.pop(digest, None)

    def get_stable_file(self, version: int) -> ModelFile:
        return ModelFile(version, STABLE, self._versions[version][0].model.digest)

    def create_pointer(self, version: int, box_id: str) -> ModelPointer:
        return create_box_pointer(*self._versions[version], box_id, {}, reference_checksum=0)

    def compute_answers(self, digest: str, rows: Array, task_indices: Array) -> NDArray[np.int64]:
        """Return the answer to each pool row for its task, from the runtime that a box uses."""
        if digest not in self._prepared:
            self._prepared[digest] = self._model.prepare(self.weights[digest], thread_count=1)
        return self._run_model(self._prepared[digest], rows, task_indices)

    def _run_model(self, model: PreparedModel, rows: Array, task_indices: Array) -> Array:
        distinct_rows, indices = np.unique(rows, return_inverse=True)
        probabilities = model.predict(self._inputs[distinct_rows], task_indices, indices)
        return self._model.decide_labels(probabilities, task_indices)

    def compute_adapted_answers(
        self, digest: str, rows: Array, task_indices: Array, heads: Weights
    ) -> NDArray[np.int64]:
        """Answer with one box's `heads`, from features that all boxes share."""
        model, row_count = self._model, len(self._inputs)
        if digest not in self._features:
            self._features[digest] = (
                np.empty((row_count, model.feature_count), np.float32),
                np.zeros(row_count // _BLOCK_ROW_COUNT + 1, np.bool),
            )
        features, is_known = self._features[digest]
        blocks = np.unique(rows // _BLOCK_ROW_COUNT)
        for block in blocks[~is_known[blocks]]:
            part = slice(block * _BLOCK_ROW_COUNT, (block + 1) * _BLOCK_ROW_COUNT)
            features[part] = model.compute_features(self.weights[digest], self._inputs[part])
        is_known[blocks] = True
        probabilities = model.classify_features(heads, features[rows], task_indices)
        return model.decide_labels(probabilities, task_indices)

    def look_up_answers(self, digest: str, rows: Array, task_indices: Array) -> NDArray[np.int64]:
        """Like `compute_answers`, for rows that many requests share.

        Rounding depends on a batch's shape, so rows are always computed in the same blocks.
        """
        predictions = self._predictions[digest]
        for block in np.unique(rows[predictions[rows, 0] == _UNKNOWN] // _BLOCK_ROW_COUNT):
            part = predictions[block * _BLOCK_ROW_COUNT : (block + 1) * _BLOCK_ROW_COUNT]
            offsets, tasks = np.indices(part.shape).reshape(2, -1)
            part[offsets, tasks] = self.compute_answers(
                digest, block * _BLOCK_ROW_COUNT + offsets, tasks
            )
        answers: NDArray[np.int64] = predictions[rows, task_indices]
        return answers
