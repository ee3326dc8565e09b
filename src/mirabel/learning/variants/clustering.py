"""Groups the updates of drifted boxes by drift, from the cosines between their sketches.

Boxes that see one drift move their models in a common direction, and boxes that see different
drifts in nearly orthogonal ones. The recursive bisection follows clustered federated learning
(Sattler, Müller and Samek), with a test that keeps noise from splitting a group.
"""

import math

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray

# Two groups differ if the mean cosine between them is under a share of the mean within them. The
# share is this plus twice their difference: alike drifts have a high cosine, but differ clearly.
_BETWEEN_RATIO_MAX = 0.3
# Class mixes alone give a difference of up to the first, and sampling the second over the rows.
_CLASS_MIX_NOISE, _SAMPLING_NOISE = 0.022, 0.08
# Class mixes vary gradually, so they also spread the cosines between two groups. Drifts do not.
_SPREAD_RATIO_MIN, _SPREAD_ROW_COUNT = 1.5, 64
_GROUP_SIZE_MIN = 2
_DEPTH_MAX = 4
_POWER_ITERATION_COUNT = 12


def find_agreeing_rows(rows: FloatArray) -> Array:
    """Mark the rows that share a direction with the others. A false alarm's update has none."""
    cosines: Array = (rows @ rows.sum(axis=0) - 1) / max(len(rows) - 1, 1)
    return 2 * cosines >= _CLASS_MIX_NOISE + _SAMPLING_NOISE / max(len(rows), 1)


def cluster_sketches(sketches: FloatArray, indices: Array, depth: int = _DEPTH_MAX) -> list[Array]:
    """Partition `indices` of the unit rows `sketches` in linear time, the largest part first."""
    if depth == 0 or len(indices) < 2 * _GROUP_SIZE_MIN:
        return [indices]
    rows = sketches[indices]
    is_left = _split_along_top_component(rows)
    left, right = rows[is_left], rows[~is_left]
    if min(len(left), len(right)) < _GROUP_SIZE_MIN:
        return [indices]
    # One drift gives this cosine between the sides, even if one side is the noisier.
    within = math.sqrt(math.prod(max(_compute_mean_cosine(side), 0) for side in (left, right)))
    between = float(left.mean(axis=0) @ right.mean(axis=0))
    difference = within - between
    spread = (left[:_SPREAD_ROW_COUNT] @ right[:_SPREAD_ROW_COUNT].T).std()
    noise = max(_SPREAD_RATIO_MIN * spread, _CLASS_MIX_NOISE + _SAMPLING_NOISE / len(rows))
    if difference < noise or between > (_BETWEEN_RATIO_MAX + 2 * difference) * within:
        return [indices]
    sides = (indices[is_left], indices[~is_left])
    groups = [group for side in sides for group in cluster_sketches(sketches, side, depth - 1)]
    return sorted(groups, key=len, reverse=True)


def _split_along_top_component(rows: FloatArray) -> Array:
    centered = rows - rows.mean(axis=0)
    projections = centered @ centered[np.argmax(np.einsum("ij,ij->i", centered, centered))]
    for _ in range(_POWER_ITERATION_COUNT):
        projections = centered @ (projections @ centered)
        projections /= np.abs(projections).max() or 1
    # Two-means in one dimension, since the groups may differ much in size.
    is_left: Array = projections < 0
    for _ in range(_POWER_ITERATION_COUNT):
        if 0 < is_left.sum() < len(rows):
            is_left = projections < (projections[is_left].mean() + projections[~is_left].mean()) / 2
    return is_left


def _compute_mean_cosine(rows: FloatArray) -> float:
    total = rows.sum(axis=0)
    return float(total @ total - np.vdot(rows, rows)) / (len(rows) * (len(rows) - 1))
