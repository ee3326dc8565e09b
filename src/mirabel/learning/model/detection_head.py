"""A detection task's head: a heat map of centres, with a box for each cell of a feature map.

Each cell's features and the pooled ones pass through one hidden layer, which rounds do not change.
A cell's outputs are a probability for each class, then the offset of its box's centre and the
logarithm of its size, in cells. The task's columns of the linear heads add to every cell's class
logits. See journal/detection.md.
"""

import itertools
import math

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.detections import (
    MATCH_OVERLAP_MIN,
    compute_areas,
    compute_intersections,
    decode_boxes,
    encode_fields,
)
from mirabel.learning.model.spec import FeatureMap, TaskSpec

HIDDEN_WIDTH = 128
ANSWER_BOX_COUNT_MAX = 100
SCORE_MIN = 0.05

_INITIAL_LOGIT = -4.0
_LOG_SIZE_MAX = 8.0
# In cells. A cell this close to an object's centre detects it. The next ones only learn its box,
# so that they are suppressed as duplicates.
_CENTRE_RADIUS, _BOX_RADIUS = 0.75, 1.5
_BOX_LOSS_WEIGHT, _BOX_LOSS_KNEE = 6.0, 0.1
# A frame's loss is divided by its detecting cells, but by no fewer: empty frames would dominate.
_CELL_COUNT_MIN = 8


class DetectionHead:
    """A row of `features` is the pooled features, and then those of each cell."""

    def __init__(self, task: TaskSpec, feature_map: FeatureMap) -> None:
        self.hidden_name, self.output_name = (
            f"heads.{task.name}.{x}" for x in ("hidden", "output")
        )
        height, width, self.channel_count = feature_map.shape
        self.class_count, self.cell_count = task.class_count, height * width
        self.output_count = self.cell_count * (self.class_count + 4)
        self._grid_size = np.array([width, height] * 2, np.float32)
        rows, columns = np.indices((height, width)).reshape(2, -1)
        self._centres = np.column_stack([columns, rows]).astype(np.float32) + 0.5
        # `[8, cells]`. At an edge, a cell may be its own neighbour.
        self._neighbours = np.array(
            [
                (rows + down).clip(0, height - 1) * width + (columns + right).clip(0, width - 1)
                for down, right in itertools.product((-1, 0, 1), repeat=2)
                if down or right
            ]
        )
        self._tie_breakers = 1e-12 * np.arange(self.cell_count)[:, None]

    def get_shapes(self, feature_count: int) -> dict[str, tuple[int, int]]:
        """The last row of each is its bias. The hidden layer's first rows take a cell."""
        return {
            self.hidden_name: (self.channel_count + feature_count + 1, HIDDEN_WIDTH),
            self.output_name: (HIDDEN_WIDTH + 1, self.class_count + 4),
        }

    def initialize_weights(self, feature_count: int, seed: int) -> dict[str, FloatArray]:
        generator = np.random.default_rng([seed, self.class_count])
        weights = {
            name: generator.standard_normal(shape, np.float32) / math.sqrt(3 * shape[0])
            for name, shape in self.get_shapes(feature_count).items()
        }
        weights[self.output_name][-1, :-4] = _INITIAL_LOGIT
        return weights

    def split_features(self, features: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the pooled features, and `[rows * cells, channels]`."""
        start = features.shape[1] - self.cell_count * self.channel_count
        return features[:, :start], features[:, start:].reshape(-1, self.channel_count)

    def compute_hidden(self, weights: Weights, features: FloatArray) -> FloatArray:
        """Return `[rows * cells, HIDDEN_WIDTH]`."""
        (pooled, cells), matrix = self.split_features(features), weights[self.hidden_name]
        hidden = cells.dot(matrix[: self.channel_count]).reshape(len(pooled), -1, HIDDEN_WIDTH)
        hidden += (pooled.dot(matrix[self.channel_count : -1]) + matrix[-1])[:, None]
        activations: FloatArray = np.maximum(hidden, 0, out=hidden).reshape(-1, HIDDEN_WIDTH)
        return activations

    def compute_outputs(self, weights: Weights, hidden: FloatArray, logits: Array) -> FloatArray:
        """Return `[rows, output_count]`. `logits` are those of the linear heads."""
        matrix = weights[self.output_name]
        outputs = self._view_cells(hidden.dot(matrix[:-1]) + matrix[-1])
        outputs[..., :-4] = 0.5 + 0.5 * np.tanh((outputs[..., :-4] + logits[:, None]) * 0.5)
        return outputs.reshape(len(logits), -1)

    def decide_labels(self, outputs: FloatArray) -> list[int]:
        """Keep the boxes that no neighbouring cell predicts with a higher score."""
        outputs = self._view_cells(outputs)
        centres = outputs[..., -4:-2] + self._centres
        radii = 0.5 * np.exp(np.minimum(outputs[..., -2:], _LOG_SIZE_MAX))
        corners = np.concatenate([centres - radii, centres + radii], axis=2) / self._grid_size
        areas, neighbours = compute_areas(corners), self._neighbours
        shared = compute_intersections(corners[:, None], corners.take(neighbours, 1))
        unions = areas[:, None] + areas.take(neighbours, 1) - shared
        scores = outputs[..., :-4] + self._tie_breakers
        rivals = scores.take(neighbours, 1)
        rivals *= (shared > MATCH_OVERLAP_MIN * unions)[..., None]
        is_kept = scores >= rivals.max(axis=1, initial=SCORE_MIN)
        is_kept &= ((centres > 0) & (centres < self._grid_size[:2])).all(axis=2, keepdims=True)
        rows, cells, classes = np.nonzero(is_kept)
        scores = scores[is_kept]
        order = np.lexsort((-scores, rows))
        content = encode_fields(corners[rows, cells][order], scores[order], classes[order])
        box_bytes = len(content) // max(len(rows), 1)
        bounds = (box_bytes * rows.searchsorted(np.arange(len(outputs) + 1))).tolist()
        return [
            int.from_bytes(content[start:end][: box_bytes * ANSWER_BOX_COUNT_MAX], "little")
            for start, end in itertools.pairwise(bounds)
        ]

    def compute_errors(self, outputs: FloatArray, labels: Array) -> FloatArray:
        """Return the gradient of binary cross-entropy on the classes and Huber's on the boxes."""
        errors = outputs.copy()
        for cells, label in zip(self._view_cells(errors), labels, strict=True):
            self._subtract_targets(cells, label)
        return errors

    def sum_class_errors(self, errors: FloatArray) -> FloatArray:
        """Return the gradient of the linear heads' logits."""
        sums: FloatArray = self._view_cells(errors)[..., :-4].sum(axis=1)
        return sums

    def propagate_errors(
        self, weights: Weights, hidden: FloatArray, errors: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the gradients of the output layer, and of the hidden sums by cell and by row."""
        errors = errors.reshape(len(hidden), self.class_count + 4)
        by_cell = (errors @ weights[self.output_name][:-1].T) * (hidden > 0)
        by_row = by_cell.reshape(-1, self.cell_count, HIDDEN_WIDTH).sum(axis=1)
        return np.vstack([hidden.T @ errors, errors.sum(axis=0)]), by_cell, by_row

    def compute_gradients(
        self, weights: Weights, features: FloatArray, errors: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the gradients of the output layer and of `features`."""
        hidden, matrix = self.compute_hidden(weights, features), weights[self.hidden_name]
        output, by_cell, by_row = self.propagate_errors(weights, hidden, errors)
        cells = (by_cell @ matrix[: self.channel_count].T).reshape(len(features), -1)
        return output, np.hstack([by_row @ matrix[self.channel_count : -1].T, cells])

    def _view_cells(self, outputs: FloatArray) -> FloatArray:
        return outputs.reshape(-1, self.cell_count, self.class_count + 4)

    def _subtract_targets(self, cells: FloatArray, label: int) -> None:
        """Turn one frame's outputs into their errors. A cell belongs to the nearest object."""
        corners, scores, classes = decode_boxes(label)
        corners, is_object = corners * self._grid_size, scores > 0
        offsets = (corners[:, :2] + corners[:, 2:]) / 2 - self._centres[:, None]
        sizes = np.maximum(corners[:, 2:] - corners[:, :2], math.exp(-_LOG_SIZE_MAX))
        is_inside = (2 * np.abs(offsets) < sizes).all(axis=2)
        is_scored = np.ones((self.cell_count, self.class_count), np.bool)
        crowded_cells, crowds = np.nonzero(is_inside & ~is_object)
        is_scored[crowded_cells, classes[crowds]] = False
        is_centre, box_errors = np.zeros(self.cell_count, np.bool), np.zeros((self.cell_count, 4))
        if is_object.any():
            distances = np.where(is_object, np.abs(offsets).max(axis=2), np.inf)
            owners = distances.argmin(axis=1)
            own = (np.arange(self.cell_count), owners)
            is_centre = distances[own] <= _CENTRE_RADIUS
            cells[is_centre, classes[owners[is_centre]]] -= 1
            is_scored[is_centre, classes[owners[is_centre]]] = True
            differences = cells[:, -4:] - np.hstack([offsets[own], np.log(sizes[owners])])
            has_box = is_centre | (is_inside[own] & (distances[own] <= _BOX_RADIUS))
            box_errors = (differences / _BOX_LOSS_KNEE).clip(-1, 1) * has_box[:, None]
            box_errors *= np.where(is_centre, 1, 0.25)[:, None]
        cells[:, :-4] *= is_scored
        cells[:, -4:] = _BOX_LOSS_WEIGHT * box_errors
        cells /= max(int(is_centre.sum()), _CELL_COUNT_MIN)
