"""Groups the updates of drifted boxes by drift, from the cosines between their sketches.

Boxes that see one drift move their models in a common direction, and boxes that see different
drifts in nearly orthogonal ones. The recursive bisection follows clustered federated learning
(Sattler, Müller and Samek), with a test that keeps noise from splitting a group.
"""

import math
from collections.abc import Mapping

import numpy as np

from mirabel.learning.exchange.sketches import SKETCH_BYTES, decode_sketches
from mirabel.learning.exchange.updates import UpdateSummary
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE

# A group has drifted if its scores exceed an alarm's by this much in all: one box that is certain,
# or a few whose updates agree.
_EXCESS_SCORE_MIN = CERTAIN_SCORE - ALARM_SCORE
# Two groups differ if the mean cosine between them is under a share of the mean within them. The
# share is this plus the difference of the two: alike drifts have a high cosine, but differ clearly.
_BETWEEN_RATIO_MAX = 0.6
_COSINE_DIFFERENCE_MIN = 0.03
_COSINE_ERROR = 1 / math.sqrt(SKETCH_BYTES)
_COHERENT_COSINE_MIN = 0.015
_Z_SCORE_MIN = 3.0
_GROUP_SIZE_MIN = 2
# An update is short if it has fewer steps than this, or than this share of the median.
_STEP_COUNT_MIN = 20
_STEP_RATIO_MIN = 0.2
_DEPTH_MAX = 4
_POWER_ITERATION_COUNT = 12


def find_drift_groups(summaries: Mapping[str, UpdateSummary]) -> list[list[str]]:
    """Return the boxes of each drift, among alarmed ones. A false alarm is in no group."""
    if not summaries:
        return []
    box_ids, records = list(summaries), [item.record for item in summaries.values()]
    sketches = decode_sketches([item.sketch for item in summaries.values()])
    excesses = np.array([max(record.drift_scores) - ALARM_SCORE for record in records])
    groups = []
    for cluster in cluster_sketches(sketches, np.array([item.step_count for item in records])):
        if not _is_coherent(sketches[cluster]):
            cluster = cluster[excesses[cluster] >= _EXCESS_SCORE_MIN]
        if excesses[cluster].sum() >= _EXCESS_SCORE_MIN:
            groups.append([box_ids[index] for index in cluster])
    return groups


def cluster_sketches(sketches: FloatArray, step_counts: Array) -> list[Array]:
    """Partition the row indices of the unit rows `sketches`, in time linear in their number.

    Rows are separated only on evidence. An update of a few steps is mostly noise and class mix, so
    it joins the nearest group and has no say in the split.
    """
    step_count_min = max(_STEP_COUNT_MIN, _STEP_RATIO_MIN * np.median(step_counts))
    is_long = step_counts >= step_count_min
    if np.count_nonzero(is_long) < 2:
        return [np.arange(len(sketches))]
    groups = _bisect_rows(sketches, np.flatnonzero(is_long), _DEPTH_MAX)
    short = np.flatnonzero(~is_long)
    means = np.array([sketches[group].mean(axis=0) for group in groups])
    nearest = (sketches[short] @ means.T / np.linalg.norm(means, axis=1).clip(1e-9)).argmax(axis=1)
    return [np.union1d(group, short[nearest == index]) for index, group in enumerate(groups)]


def _is_coherent(rows: FloatArray) -> bool:
    """Return whether `rows` share a direction. Unrelated false alarms have none."""
    if len(rows) < 2:
        return False
    error = _COSINE_ERROR / math.sqrt(math.comb(len(rows), 2))
    return _compute_mean_cosine(rows) >= max(_Z_SCORE_MIN * error, _COHERENT_COSINE_MIN)


def _bisect_rows(sketches: FloatArray, indices: Array, depth: int) -> list[Array]:
    if depth == 0 or len(indices) < 2 * _GROUP_SIZE_MIN:
        return [indices]
    rows = sketches[indices]
    is_left = _split_along_top_component(rows)
    left, right = rows[is_left], rows[~is_left]
    if min(len(left), len(right)) < _GROUP_SIZE_MIN:
        return [indices]
    pair_counts = [math.comb(len(side), 2) for side in (left, right)]
    # One drift gives this cosine between the sides, even if one side is the noisier.
    within = math.sqrt(math.prod(max(_compute_mean_cosine(side), 0) for side in (left, right)))
    between = float(left.mean(axis=0) @ right.mean(axis=0))
    variance = sum(1 / (4 * count) for count in pair_counts) + 1 / (len(left) * len(right))
    # Choosing the best split of pure noise gains about two standard errors per sqrt(rows).
    margin = _COSINE_ERROR * max(_Z_SCORE_MIN * math.sqrt(variance), 3 / math.sqrt(len(rows)))
    difference = within - between
    is_distinct = between <= (_BETWEEN_RATIO_MAX + difference) * within
    if not is_distinct or difference < max(margin, _COSINE_DIFFERENCE_MIN):
        return [indices]
    sides = (indices[is_left], indices[~is_left])
    return [group for side in sides for group in _bisect_rows(sketches, side, depth - 1)]


def _split_along_top_component(rows: FloatArray) -> Array:
    centered = rows - rows.mean(axis=0)
    projections = centered @ centered[np.argmax(np.einsum("ij,ij->i", centered, centered))]
    for _ in range(_POWER_ITERATION_COUNT):
        projections = centered @ (projections @ centered)
        projections /= np.abs(projections).max() or 1
    # Two-means in one dimension, since the groups may differ much in size.
    is_left: Array = projections < 0
    for _ in range(_POWER_ITERATION_COUNT):
        if is_left.any() and not is_left.all():
            is_left = projections < (projections[is_left].mean() + projections[~is_left].mean()) / 2
    return is_left


def _compute_mean_cosine(rows: FloatArray) -> float:
    total = rows.sum(axis=0)
    return float(total @ total - np.vdot(rows, rows)) / (len(rows) * (len(rows) - 1))
