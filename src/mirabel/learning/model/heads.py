"""One linear head per task: its outputs, its answer and its loss, for each kind of task.

| kind | outputs | answer | loss |
| classification | softmax | the likeliest class | cross-entropy |
| multi_label | a sigmoid per class | the classes above 1/2 | binary cross-entropy |
| count | max(logit, 0) squared | the nearest integer | Huber, between square roots |
| detection | see detection_head.py | a list of boxes | |

The square root makes the variance of a Poisson count constant, and keeps the logit of a crowd of
100 in the range of a classifier's. Every loss has a gradient of at most 1 per logit, so one
optimiser setting serves all kinds.
"""

import itertools
import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mirabel.learning.model.backbone import Array, FactoredGradient, FloatArray, Gradients, Weights
from mirabel.learning.model.detection_head import DetectionHead
from mirabel.learning.model.detections import decode_boxes, find_wrong_detections, narrow_labels
from mirabel.learning.model.spec import COUNT_MAX, MULTI_LABEL_CLASS_COUNT_MAX, TaskSpec, is_wrong

# The heads are stored side by side, `[features, classes of all tasks]`, so that a batch of mixed
# tasks needs one matrix product.
HEAD_WEIGHT = "heads.weight"
HEAD_BIAS = "heads.bias"

# The width of a soft hinge, as a fraction of the interval between the square roots.
_INTERVAL_SOFTNESS = 0.3
_BIT_INDICES = np.arange(MULTI_LABEL_CLASS_COUNT_MAX)


class TaskHeads:
    """In every method, row `i` of each array belongs to task `task_indices[i]`.

    `probabilities` is `[rows, class_count_max]`, and zero past the class count of a row's task.
    For a count, its first column is the estimate. With a detection task, `probabilities` is as wide
    as its outputs, `features` end with a feature map, and labels have the dtype `object`.
    """

    def __init__(self, tasks: tuple[TaskSpec, ...]) -> None:
        self.task_count = len(tasks)
        self.class_counts = tuple(task.class_count for task in tasks)
        self.class_count_max = max(self.class_counts)
        # The columns of the head tensors that belong to each task.
        self.head_slices = create_slices(self.class_counts)

        starts = np.array([columns.start for columns in self.head_slices])[:, None]
        is_class = np.arange(self.class_count_max) < np.array(self.class_counts)[:, None]
        self._logit_columns = starts + np.arange(self.class_count_max) * is_class
        self._logit_padding = np.where(is_class, 0, -np.inf).astype(np.float32)
        self._is_count = np.array([task.kind == "count" for task in tasks])
        self._is_multi_label = np.array([task.kind == "multi_label" for task in tasks])
        self._has_only_classifiers = all(task.kind == "classification" for task in tasks)
        self.detectors = {
            index: DetectionHead(task, task.feature_map)
            for index, task in enumerate(tasks)
            if task.feature_map
        }
        self.label_dtype = np.dtype(object if self.detectors else np.int64)
        self._bit_indices = _BIT_INDICES[: self.class_count_max]
        self._tolerances = np.array([task.tolerance for task in tasks])
        # The last entry stands for every task that this model lacks.
        self._label_maxima = np.array([*(task.label_max for task in tasks), -1])

    def compute_logits(self, weights: Weights, features: FloatArray) -> FloatArray:
        """Return the linear heads' `[rows, classes of all tasks]`."""
        matrix = weights[HEAD_WEIGHT]
        logits: FloatArray = (features[:, : len(matrix)] if self.detectors else features).dot(
            matrix
        )
        logits += weights[HEAD_BIAS]
        return logits

    def classify_features(
        self, weights: Weights, features: FloatArray, task_indices: Array
    ) -> FloatArray:
        """Return `probabilities`."""
        all_logits = self.compute_logits(weights, features)
        logits: FloatArray = all_logits.take(self._get_logit_indices(task_indices))
        logits += self._logit_padding.take(task_indices, axis=0)
        outputs: FloatArray = logits - np.maximum.reduce(logits, axis=1, keepdims=True)
        np.exp(outputs, out=outputs)
        outputs /= np.add.reduce(outputs, axis=1, keepdims=True)
        if not self._has_only_classifiers:
            counts, sets = self._is_count[task_indices], self._is_multi_label[task_indices]
            outputs[counts] = np.square(np.maximum(logits[counts], 0))
            outputs[sets] = (1 + np.tanh(logits[sets] / 2)) / 2
            if self.detectors:
                return self._add_detections(weights, features, logits, outputs, task_indices)
        return outputs

    def decide_labels(self, probabilities: FloatArray, task_indices: Array) -> Array:
        """Return each row's answer, encoded as a label."""
        answers: Array = probabilities.argmax(axis=1)
        if not self._has_only_classifiers:
            counts, sets = self._is_count[task_indices], self._is_multi_label[task_indices]
            answers[counts] = np.rint(np.fmin(probabilities[counts, 0], COUNT_MAX))
            is_present = probabilities[sets, : len(self._bit_indices)] > 0.5
            answers[sets] = is_present @ (1 << self._bit_indices)
            answers = answers.astype(self.label_dtype, copy=False)
            for head, rows in self._group_detections(task_indices):
                answers[rows] = head.decide_labels(probabilities[rows, : head.output_count])
        return answers

    def find_wrong(self, answers: Array, labels: Array, task_indices: Array) -> NDArray[np.bool]:
        wrong: NDArray[np.bool] = is_wrong(
            narrow_labels(answers), narrow_labels(labels), self._tolerances[task_indices]
        )
        for _, rows in self._group_detections(task_indices):
            wrong[rows] = find_wrong_detections(answers[rows], labels[rows])
        return wrong

    def can_train(self, labels: Array, task_indices: Array) -> NDArray[np.bool]:
        """Return whether this model has each label's task and classes."""
        label_maxima = self._label_maxima.take(task_indices, mode="clip")
        known: NDArray[np.bool] = (labels >= 0) & (labels <= label_maxima)
        for head, rows in self._group_detections(task_indices):
            known[rows] = [
                label >= 0 and decode_boxes(label).classes.max(initial=0) < head.class_count
                for label in labels[rows]
            ]
        return known

    def compute_errors(
        self, probabilities: FloatArray, labels: Array, task_indices: Array
    ) -> FloatArray:
        """Return the gradient of each row's loss with respect to its logits."""
        errors = probabilities.copy()
        if self._has_only_classifiers:
            errors[np.arange(len(errors)), labels] -= 1
            return errors
        counts, sets = self._is_count[task_indices], self._is_multi_label[task_indices]
        classes = ~(counts | sets)
        for head, rows in self._group_detections(task_indices):
            outputs, classes[rows] = probabilities[rows, : head.output_count], False
            errors[rows, : head.output_count] = head.compute_errors(outputs, labels[rows])
        labels = narrow_labels(labels)
        errors[classes, labels[classes]] -= 1
        errors[sets, : len(self._bit_indices)] -= labels[sets, None] >> self._bit_indices & 1
        differences = np.sqrt(probabilities[counts, 0]) - np.sqrt(labels[counts])
        errors[counts, 0] = differences.clip(-1, 1)
        return errors

    def compute_interval_errors(
        self, probabilities: FloatArray, labels: Array, task_indices: Array
    ) -> FloatArray:
        """As `compute_errors`, with a count's loss a soft hinge at each end of its right answers.

        Beside the classifiers', the Huber loss's gradient is too small to move shared layers. This
        one is not bounded by 1, so it suits only an optimiser that normalises its steps.
        """
        errors = self.compute_errors(probabilities, labels, task_indices)
        is_count = self._is_count[task_indices]
        counts, roots = narrow_labels(labels[is_count]), np.sqrt(probabilities[is_count, 0])
        margins = np.floor(self._tolerances[task_indices[is_count]] * counts) + 0.5
        lowest, highest = np.sqrt(np.maximum(counts - margins, 0)), np.sqrt(counts + margins)
        widths = _INTERVAL_SOFTNESS * (highest - lowest)
        above = np.tanh((roots - highest) / (2 * widths))
        below = np.where(counts > margins, np.tanh((lowest - roots) / (2 * widths)), -1)
        # A negative logit is clipped to 0, so for the label 0 it has no loss left to lower.
        errors[is_count, 0] = (above - below) / (2 * widths) * ((counts > 0) | (roots > 0))
        return errors

    def compute_head_gradients(
        self,
        weights: Weights,
        features: FloatArray,
        errors: FloatArray,
        task_indices: Array,
        rows: Array | None = None,
    ) -> tuple[FloatArray, Gradients]:
        """Return the gradients of `features` and of the heads' parameters.

        With `rows`, `errors[i]` belongs to `features[rows[i]]`.
        """
        matrix, logit_errors = weights[HEAD_WEIGHT], errors[:, : self.class_count_max].copy()
        feature_gradients = np.zeros_like(features)
        gradients: Gradients = {
            head.output_name: np.zeros_like(weights[head.output_name])
            for head in self.detectors.values()
        }
        for head, own in self._group_detections(task_indices):
            own_errors, inputs = (
                errors[own, : head.output_count],
                own if rows is None else rows[own],
            )
            logit_errors[own] = 0
            logit_errors[own, : head.class_count] = head.sum_class_errors(own_errors)
            gradients[head.output_name], parts = head.compute_gradients(
                weights, features[inputs], own_errors
            )
            np.add.at(feature_gradients, inputs, parts)
        logit_gradients = self.scatter_logits(logit_errors, task_indices)
        if rows is not None:
            is_own_label = np.arange(len(features))[:, None] == rows
            logit_gradients = is_own_label.astype(np.float32) @ logit_gradients
        feature_gradients[:, : len(matrix)] += logit_gradients @ matrix.T
        pooled = features[:, : len(matrix)]
        gradients[HEAD_WEIGHT] = FactoredGradient(pooled, logit_gradients, HEAD_BIAS)
        gradients[HEAD_BIAS] = logit_gradients.sum(axis=0)
        return feature_gradients, gradients

    def scatter_logits(self, values: FloatArray, task_indices: Array) -> FloatArray:
        """Move `values`, laid out as probabilities, to their columns in the head tensors."""
        shape = (len(values), self.head_slices[-1].stop)
        indices = self._get_logit_indices(task_indices)
        sums = np.bincount(indices.ravel(), values.ravel(), math.prod(shape))
        return sums.astype(np.float32).reshape(shape)

    def _group_detections(self, task_indices: Array) -> Iterator[tuple[DetectionHead, Array]]:
        """Yield the head of each detection task that has rows, with those rows."""
        for index, head in self.detectors.items():
            if len(rows := (task_indices == index).nonzero()[0]):
                yield head, rows

    def _add_detections(
        self, weights: Weights, features: Array, logits: Array, outputs: Array, task_indices: Array
    ) -> FloatArray:
        width = max(self.class_count_max, *(head.output_count for head in self.detectors.values()))
        widened = np.zeros((len(outputs), width), np.float32)
        widened[:, : self.class_count_max] = outputs
        for head, rows in self._group_detections(task_indices):
            hidden, widened[rows] = head.compute_hidden(weights, features[rows]), 0
            own_logits = logits[rows, : head.class_count]
            widened[rows, : head.output_count] = head.compute_outputs(weights, hidden, own_logits)
        return widened

    def _get_logit_indices(self, task_indices: Array) -> Array:
        """Return, for each probability, its flat index in `[rows, classes of all tasks]`."""
        indices: NDArray[Any] = self._logit_columns.take(task_indices, axis=0)
        if len(indices) > 1:
            column_count = self.head_slices[-1].stop
            indices += np.arange(0, len(indices) * column_count, column_count)[:, None]
        return indices


def create_slices(sizes: tuple[int, ...]) -> tuple[slice, ...]:
    offsets = itertools.accumulate(sizes, initial=0)
    return tuple(itertools.starmap(slice, itertools.pairwise(offsets)))
