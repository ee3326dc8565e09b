"""What a layer's outputs look like without a drift, for any mix of classes.

A crowd moves a channel's mean and variance as a drift does. So the gate's rows give a linear model
of each row's first and second moments by its labels, and alignment aims at the moments of the mix
that the box sees. See journal/alignment.md.

Each task may also have its own scenes. The shares of a task's categories add up to 1, so the mean
of their slopes is free: it holds the offset of that task's rows, and the intercept cancels it. A
reader that knows no offsets therefore gets the moments of all rows together.
"""

import math
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.spec import TaskSpec

# The gate's rows could not determine more terms, and the tensor would be large.
CATEGORY_COUNT_MAX = 128

_COUNT_BOUNDS = (1, 2, 3, 4, 6, 9, 14, 22, 35)
_RIDGE = 1.0  # in rows; a category that the gate lacks gets the mean of all rows
# Wrong answers make a crowd look like the gate's mix. This share of that mix is taken for them.
_WRONG_ANSWER_SHARE = 0.25
_OFFSET_ROW_COUNT_MIN = 32
# Of the largest slope. A smaller offset is the rounding error of a tensor that stores none.
_OFFSET_RATIO_MIN = 0.003
_POOLED_ROW_SHARE_MIN = 0.8  # tasks with this share of the gate's rows need no offset


def count_aligned_layers(layer_count: int) -> int:
    """The last quarter of the scaled layers differs more by class than by drift."""
    return math.ceil(0.75 * layer_count)


def encode_categories(tasks: Sequence[TaskSpec], labels: Array) -> FloatArray:
    """Return `[rows, categories]` indicators of `labels`, which is `[tasks, rows]`.

    A row without a label for a task gets the mean of the other rows.
    """
    return np.concatenate([*list_indicators(tasks, labels)], axis=1, dtype=np.float32)


def estimate_mix(
    tasks: Sequence[TaskSpec], answers: Array | Sequence[Array], gate_labels: Array
) -> FloatArray:
    """Return each category's share among the true labels. The arrays are `[tasks, rows]`."""
    pairs = zip(list_indicators(tasks, answers), list_indicators(tasks, gate_labels), strict=True)
    shares = [
        np.maximum(own.mean(axis=0) - _WRONG_ANSWER_SHARE * gate.mean(axis=0), 0)
        for own, gate in pairs
    ]
    return np.concatenate([item / (item.sum() or 1) for item in shares], dtype=np.float32)


def fit_class_moments(tasks: Sequence[TaskSpec], labels: Array, moments: FloatArray) -> Array:
    """Return the tensor `CLASS_MOMENTS`. `moments` is `[rows, 2, channels]`."""
    categories = encode_categories(tasks, labels)
    mix, values = categories.mean(axis=0), moments.reshape(len(moments), -1)
    design = categories - mix
    gram = design.T @ design + _RIDGE * np.eye(len(mix), dtype=np.float32)
    slopes = np.linalg.solve(gram, design.T @ values)
    terms = np.vstack([values.mean(axis=0) - mix @ slopes, slopes])
    residuals = values - values.mean(axis=0) - design @ slopes
    for task, group in _locate_first_groups(tasks, labels).items():
        if np.count_nonzero(rows := labels[task] >= 0) >= _OFFSET_ROW_COUNT_MIN:
            offset = residuals[rows].mean(axis=0)
            terms[0] -= offset
            terms[group] += offset
    return np.frombuffer(terms.astype("<f2").tobytes(), np.uint8)


class MomentModel:
    """Reads the tensor `CLASS_MOMENTS`."""

    def __init__(self, tasks: Sequence[TaskSpec], tensor: Array, gate_labels: Array) -> None:
        self._tasks, self._gate_labels, self._has_label = tasks, gate_labels, gate_labels >= 0
        term_count = 1 + encode_categories(tasks, gate_labels).shape[1]
        self._terms = terms = tensor.view("<f2").reshape(term_count, -1).astype(np.float32)
        self._offsets = np.zeros((len(tasks), terms.shape[1]), np.float32)
        for task, group in _locate_first_groups(tasks, gate_labels).items():
            offset = terms[group].mean(axis=0)
            if np.abs(offset).max() > _OFFSET_RATIO_MIN * np.abs(terms[group]).max():
                self._offsets[task] = offset

    def has_scenes(self, task_indices: Collection[int]) -> bool:
        """Return whether it has the moments of the frames that those tasks' cameras send."""
        has_label, indices = self._has_label, [*task_indices]
        row_count = has_label[indices].any(axis=0).sum()
        if row_count >= _POOLED_ROW_SHARE_MIN * has_label.any(axis=0).sum():
            return True
        has_offset = self._offsets[indices].any(axis=1)
        return bool(row_count and (has_offset | ~has_label[indices].any(axis=1)).all())

    def list_related_tasks(self, task_indices: Collection[int]) -> list[int]:
        """Add the tasks that label the same rows. The others' answers mean nothing on those."""
        rows = self._has_label[[*task_indices]].any(axis=0)
        return sorted({*task_indices, *np.flatnonzero(self._has_label @ rows).tolist()})

    def predict_moments(self, answers: Array, is_asked: Array) -> FloatArray:
        """Return `[2, channels]`: the mean and the mean square, in units of the anchors.

        `is_asked` is `[frames, tasks]`, and marks the tasks of each frame's camera.
        """
        gate = self._gate_labels
        related = self.list_related_tasks(np.flatnonzero(is_asked.any(axis=0)).tolist())
        labels = [(answers if task in related else gate)[task] for task in range(len(gate))]
        row_counts = is_asked * self._has_label.sum(axis=1)
        shares = (row_counts / row_counts.sum(axis=1, keepdims=True).clip(1)).mean(axis=0)
        values = self._terms[0] + estimate_mix(self._tasks, labels, gate) @ self._terms[1:]
        moments: FloatArray = values + shares.astype(np.float32) @ self._offsets
        return moments.reshape(2, -1)


def _locate_first_groups(tasks: Sequence[TaskSpec], labels: Array) -> dict[int, slice]:
    """Return, by task, the terms of its first set of categories. The intercept is term 0."""
    groups, start = {}, 1
    for index, task in enumerate(tasks):
        if sizes := [item.shape[1] for item in list_indicators([task], labels[[index], :1])]:
            groups[index] = slice(start, start + sizes[0])
        start += sum(sizes)
    return groups


def list_indicators(
    tasks: Sequence[TaskSpec], all_labels: Array | Sequence[Array]
) -> Iterator[Array]:
    """Yield `[rows, categories]` for each set of categories that exclude each other."""
    for task, labels in zip(tasks, all_labels, strict=True):
        if task.kind == "count":
            groups = [(np.searchsorted(_COUNT_BOUNDS, labels, "right"), len(_COUNT_BOUNDS) + 1)]
        elif task.kind == "multi_label":
            groups = [(labels >> index & 1, 2) for index in range(task.class_count)]
        elif task.kind == "detection":  # an answer's boxes include improbable ones
            groups = []
        else:
            groups = [(labels, task.class_count)]
        is_known = labels >= 0
        for categories, category_count in groups:
            indicators = (categories[:, None] == np.arange(category_count)).astype(np.float32)
            indicators[~is_known] = indicators[is_known].sum(axis=0) / max(is_known.sum(), 1)
            yield indicators
