"""Which of a round's updates share a drift. Founding, splitting and merging all ask this.

An update's signature has two parts. The input part is the position of its frames. The label part
is the direction of its sketch: boxes with one drift move their models alike, and boxes with
different drifts in nearly orthogonal directions. Inputs decide where they show a drift, and labels
elsewhere. The bisection follows clustered federated learning (Sattler, Müller and Samek).
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from mirabel.learning.exchange.sketches import decode_sketches
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.variants.signatures import SignatureSpace, group_signatures

# Two groups differ if the mean cosine between them is under a share of the mean within them. The
# share is this plus twice their difference: alike drifts have a high cosine, but differ clearly.
_BETWEEN_RATIO_MAX = 0.3
# Class mixes alone give a difference of up to the first, and sampling the second over the rows.
_CLASS_MIX_NOISE, _SAMPLING_NOISE = 0.022, 0.08
# Class mixes vary gradually, so they also spread the cosines between two groups. Drifts do not.
_SPREAD_RATIO_MIN, _SPREAD_ROW_COUNT = 1.5, 64
# Few rows can be split so that they hide the spread. Its part above the first, which sketches do
# not explain, therefore also counts as the second over the number of pairs.
_SKETCH_SPREAD, _PAIR_COUNT_FACTOR = 0.03, 90
_FOUNDER_COSINE_MIN = 0.25  # two drifts have about 0.1, and a wrong merge harms both
_GROUP_SIZE_MIN = 2
_DEPTH_MAX = 4
_POWER_ITERATION_COUNT = 12


class Signature(NamedTuple):
    position: Array | None  # `None` if its inputs show no drift from the model that it trained
    sketch: bytes
    noise: float = 0.0  # a squared distance by which `position` may stray
    is_sparse: bool = False  # of too few late labels for a private variant, perhaps of one frame


class Drift(NamedTuple):
    box_ids: list[str]
    is_agreeing: Array  # by box, in its inputs or its direction; a false alarm's update has none


def find_drifts(space: SignatureSpace | None, signatures: Mapping[str, Signature]) -> list[Drift]:
    """Partition the boxes in linear time, the largest drift first."""
    box_ids, items = np.array([*signatures], object), [*signatures.values()]
    sketches = decode_sketches([item.sketch for item in items])
    has_position = np.array([item.position is not None for item in items], bool)
    located = np.flatnonzero(has_position)
    positions = np.array([items[row].position for row in located])
    noises = np.array([items[row].noise for row in located])
    is_sparse = np.array([items[row].is_sparse for row in located], bool)
    parts = group_signatures(space, positions, noises, is_sparse) if space and len(located) else []
    groups = [located[rows] for rows in parts]
    groups += cluster_sketches(sketches, np.flatnonzero(~has_position))
    drifts = []
    for rows in filter(len, groups):
        cosines = (sketches[rows] @ sketches[rows].sum(axis=0) - 1) / max(len(rows) - 1, 1)
        noise = (_CLASS_MIX_NOISE + _SAMPLING_NOISE / len(rows)) / 2
        drifts.append(Drift(box_ids[rows].tolist(), has_position[rows] | (cosines >= noise)))
    return sorted(drifts, key=lambda drift: -len(drift.box_ids))


def is_one_drift(space: SignatureSpace | None, first: Signature, second: Signature) -> bool:
    """Compare the signatures with which two variants were founded."""
    if space and first.position is not None and second.position is not None:
        return space.has_one_drift(first.position, second.position)
    rows = decode_sketches([item.sketch for item in (first, second)])
    return first.position is second.position and bool(rows[0] @ rows[1] >= _FOUNDER_COSINE_MIN)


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
    noise = max(noise, _PAIR_COUNT_FACTOR * (spread - _SKETCH_SPREAD) / (len(left) * len(right)))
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
