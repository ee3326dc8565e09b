"""Weights that give a box's frames the class mix that the anchors were measured on.

Batch statistics would otherwise remove a change of the mix, such as a crowd, as if it were a change
of lighting.
"""

from collections.abc import Sequence

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import TaskSpec

_PASS_COUNT = 3
# Added to both counts of a category, so that a rare one keeps a weight near 1.
_PRIOR_ROW_COUNT = 2.0
_PREFERRED_COUNT_MIN = 2  # of a batch
_WEIGHT_RATIO_MIN = 0.5  # a frame with less weight than another is of a more frequent category


def compute_frame_weights(tasks: Sequence[TaskSpec], labels: Array, anchor_labels: Array) -> Array:
    """Both arrays are `[tasks, frames]`, and negative where a frame has no label for a task.

    This is iterative proportional fitting. The mean weight is 1.
    """
    margins = []
    for task, own, anchored in zip(tasks, labels, anchor_labels, strict=True):
        rows, anchored = np.flatnonzero(own >= 0), anchored[anchored >= 0]
        if len(rows) and len(anchored):
            categories, expected = _categorize(task, own[rows]), _categorize(task, anchored)
            shares = np.bincount(expected, minlength=categories.max() + 1) / len(expected)
            prior = _PRIOR_ROW_COUNT / min(len(rows), len(expected))
            margins.append((rows, categories, shares[categories], prior))
    weights = np.ones(labels.shape[1])
    for rows, categories, expected_shares, prior in margins * _PASS_COUNT:
        shares = np.bincount(categories, weights[rows]) / weights[rows].sum()
        weights[rows] *= (expected_shares + prior) / (shares[categories] + prior)
    normalized: Array = weights / weights.mean()
    return normalized


def draw_strata(
    tasks: Sequence[TaskSpec],
    labels: Array,
    weights: Array,
    count: int,
    generator: np.random.Generator,
    is_preferred: Array | None = None,
) -> Array:
    """Return up to `count` distinct frames, one from each stratum in the order of their labels.

    Every batch then has the same mean count, which its statistics would otherwise subtract from
    each estimate. `is_preferred` frames replace similar ones, which keeps that mean and the mix.
    """
    keys = [labels[index] for index in np.argsort([task.kind == "count" for task in tasks])]
    order = np.lexsort([generator.random(len(weights)), *keys])  # the last key decides first
    cumulative = weights[order].cumsum()
    positions = (np.arange(count) + generator.random(count)) / count * cumulative[-1]
    indices = cumulative.searchsorted(positions)
    if is_preferred is not None and is_preferred.any():
        _substitute_frames(indices, weights[order], is_preferred[order])
    return np.unique(order[indices])


def _substitute_frames(indices: Array, weights: Array, is_preferred: Array) -> None:
    """Move each of `indices` to the nearest preferred frame, unless that would change the mix.

    A few move in any case, so that every frame is reached in a bounded number of draws.
    """
    is_free, strata = is_preferred.copy(), weights.cumsum() / weights.sum() * len(indices)
    is_free[indices] = False
    for is_forced in (False, True):
        for row in np.flatnonzero(~is_preferred[indices]):
            if is_forced and np.count_nonzero(is_preferred[indices]) >= _PREFERRED_COUNT_MIN:
                return
            distances = abs(strata - strata[indices[row]])
            is_similar = (distances < 1) & (weights > _WEIGHT_RATIO_MIN * weights[indices[row]])
            is_allowed = is_similar | (is_forced & (distances < 2))
            if len(candidates := np.flatnonzero(is_free & is_allowed)):
                indices[row] = candidates[distances[candidates].argmin()]
                is_free[indices[row]] = False


def _categorize(task: TaskSpec, labels: Array) -> Array:
    """Group counts by their square root, and sets of classes by their size."""
    if task.kind in ("count", "detection"):  # a list of boxes is given as their number
        labels = np.rint(2 * np.sqrt(labels)).astype(np.intp)
    elif task.kind == "multi_label":
        labels = np.bitwise_count(labels)
    return labels
