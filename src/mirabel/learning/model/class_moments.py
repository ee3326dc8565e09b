"""What a layer's outputs look like without a drift, for any mix of classes.

A crowd moves a channel's mean and variance as a drift does. So the gate's rows give a linear model
of each row's first and second moments by its labels, and alignment aims at the moments of the mix
that the box sees. See journal/alignment.md.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.spec import TaskSpec

# The gate's rows could not determine more terms, and the tensor would be large.
CATEGORY_COUNT_MAX = 128

_COUNT_BOUNDS = (1, 2, 3, 4, 6, 9, 14, 22, 35)
_RIDGE = 1.0  # in rows; a category that the gate lacks gets the mean of all rows
# Wrong answers make a crowd look like the gate's mix. This share of that mix is taken for them.
_WRONG_ANSWER_SHARE = 0.25


def count_aligned_layers(layer_count: int) -> int:
    """The last quarter of the scaled layers differs more by class than by drift."""
    return math.ceil(0.75 * layer_count)


def encode_categories(tasks: Sequence[TaskSpec], labels: Array) -> FloatArray:
    """Return `[rows, categories]` indicators of `labels`, which is `[tasks, rows]`.

    A row without a label for a task gets the mean of the other rows.
    """
    return np.concatenate([*list_indicators(tasks, labels)], axis=1, dtype=np.float32)


def estimate_mix(tasks: Sequence[TaskSpec], answers: Array, gate_labels: Array) -> FloatArray:
    """Return each category's share among the true labels. The arrays are `[tasks, rows]`."""
    pairs = zip(list_indicators(tasks, answers), list_indicators(tasks, gate_labels), strict=True)
    shares = [
        np.maximum(own.mean(axis=0) - _WRONG_ANSWER_SHARE * gate.mean(axis=0), 0)
        for own, gate in pairs
    ]
    return np.concatenate([item / (item.sum() or 1) for item in shares], dtype=np.float32)


def fit_class_moments(categories: FloatArray, moments: FloatArray) -> Array:
    """Return the tensor `CLASS_MOMENTS`. `moments` is `[rows, 2, channels]`."""
    mix, values = categories.mean(axis=0), moments.reshape(len(moments), -1)
    design = categories - mix
    gram = design.T @ design + _RIDGE * np.eye(len(mix), dtype=np.float32)
    slopes = np.linalg.solve(gram, design.T @ values)
    terms = np.vstack([values.mean(axis=0) - mix @ slopes, slopes])
    return np.frombuffer(terms.astype("<f2").tobytes(), np.uint8)


def predict_moments(tensor: Array, mix: FloatArray) -> FloatArray:
    """Return `[2, channels]`: the mean and the mean square, in units of the anchors."""
    terms = tensor.view("<f2").reshape(len(mix) + 1, -1).astype(np.float32)
    moments: FloatArray = (terms[0] + mix @ terms[1:]).reshape(2, -1)
    return moments


def list_indicators(tasks: Sequence[TaskSpec], all_labels: Array) -> Iterator[Array]:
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
