"""One linear head per task: its outputs, its answer and its loss, for each kind of task.

| kind | outputs | answer | loss |
| classification | softmax | the likeliest class | cross-entropy |
| multi_label | a sigmoid per class | the classes above 1/2 | binary cross-entropy |
| count | max(logit, 0) squared | the nearest integer | Huber, between square roots |

The square root makes the variance of a Poisson count constant, and keeps the logit of a crowd of
100 in the range of a classifier's. Every loss has a gradient of at most 1 per logit, so one
optimiser setting serves all kinds.
"""

import itertools
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mirabel.learning.model.backbone import Array, FloatArray, Weights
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
    For a count, its first column is the estimate.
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
        self._has_only_classifiers = not (self._is_count | self._is_multi_label).any()
        self._bit_indices = _BIT_INDICES[: self.class_count_max]
        self._tolerances = np.array([task.tolerance for task in tasks])
        # The last entry stands for every task that this model lacks.
        self._label_maxima = np.array([*(task.label_max for task in tasks), -1])

    def classify_features(
        self, weights: Weights, features: FloatArray, task_indices: Array
    ) -> FloatArray:
        """Return `probabilities`."""
        all_logits = features.dot(weights[HEAD_WEIGHT])
        all_logits += weights[HEAD_BIAS]
        logits: FloatArray = all_logits.take(self._get_logit_indices(task_indices))
        logits += self._logit_padding.take(task_indices, axis=0)
        outputs: FloatArray = logits - np.maximum.reduce(logits, axis=1, keepdims=True)
        np.exp(outputs, out=outputs)
        outputs /= np.add.reduce(outputs, axis=1, keepdims=True)
        if not self._has_only_classifiers:
            counts, sets = self._is_count[task_indices], self._is_multi_label[task_indices]
            outputs[counts] = np.square(np.maximum(logits[counts], 0))
            outputs[sets] = (1 + np.tanh(logits[sets] / 2)) / 2
        return outputs

    def decide_labels(self, probabilities: FloatArray, task_indices: Array) -> NDArray[np.int64]:
        """Return each row's answer, encoded as a label."""
        answers: NDArray[np.int64] = probabilities.argmax(axis=1)
        if not self._has_only_classifiers:
            counts, sets = self._is_count[task_indices], self._is_multi_label[task_indices]
            answers[counts] = np.rint(np.fmin(probabilities[counts, 0], COUNT_MAX))
            is_present = probabilities[sets, : len(self._bit_indices)] > 0.5
            answers[sets] = is_present @ (1 << self._bit_indices)
        return answers

    def find_wrong(self, answers: Array, labels: Array, task_indices: Array) -> NDArray[np.bool]:
        wrong: NDArray[np.bool] = is_wrong(answers, labels, self._tolerances[task_indices])
        return wrong

    def can_train(self, labels: Array, task_indices: Array) -> NDArray[np.bool]:
        """Return whether this model has each label's task and classes."""
        label_maxima = self._label_maxima.take(task_indices, mode="clip")
        known: NDArray[np.bool] = (labels >= 0) & (labels <= label_maxima)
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
        counts, roots = labels[is_count], np.sqrt(probabilities[is_count, 0])
        margins = np.floor(self._tolerances[task_indices[is_count]] * counts) + 0.5
        lowest, highest = np.sqrt(np.maximum(counts - margins, 0)), np.sqrt(counts + margins)
        widths = _INTERVAL_SOFTNESS * (highest - lowest)
        above = np.tanh((roots - highest) / (2 * widths))
        below = np.where(counts > margins, np.tanh((lowest - roots) / (2 * widths)), -1)
        # A negative logit is clipped to 0, so for the label 0 it has no loss left to lower.
        errors[is_count, 0] = (above - below) / (2 * widths) * ((counts > 0) | (roots > 0))
        return errors

    def scatter_logits(self, values: FloatArray, task_indices: Array) -> FloatArray:
        """Move `values`, laid out as probabilities, to their columns in the head tensors."""
        shape = (len(values), self.head_slices[-1].stop)
        indices = self._get_logit_indices(task_indices)
        sums = np.bincount(indices.ravel(), values.ravel(), math.prod(shape))
        return sums.astype(np.float32).reshape(shape)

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
