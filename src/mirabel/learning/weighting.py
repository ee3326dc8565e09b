"""How much each box's update counts in a round. See journal/aggregation-weights.md."""

from collections.abc import Mapping, Sequence

import numpy as np

from mirabel.common.structs import Message
from mirabel.learning.backbone import Array
from mirabel.learning.model import Model
from mirabel.learning.policies import Policy
from mirabel.learning.updates import TrainingRecord, UpdateSummary

# Boxes claim their own counts, so a score is clipped to this multiple of the 90th percentile.
SCORE_RATIO_MAX = 50.0
# An update's norm is clipped to these multiples of the median with and without the boxes' weights.
# The second holds when faulty boxes have most of the weight.
WEIGHTED_NORM_RATIO_MAX = 3.0
UNWEIGHTED_NORM_RATIO_MAX = 10.0
# Added to the squared error rate, so that labels with no wrong answer have some weight.
_LABEL_CREDIT = 0.02


class RoundPlan(Message, frozen=True):
    # By box: the coefficient of its backbone, then of each head. They include norm clipping.
    coefficients: dict[str, tuple[float, ...]]
    backbone_weights: dict[str, float]  # before norm clipping; sums to 1 unless all are 0
    task_weights: tuple[float, ...]
    error_rate: float = 0.0  # of the base model, averaged over the boxes by `backbone_weights`
    effective_count: float = 1.0  # this many equal updates would leave the same noise


def plan_round(model: Model, policy: Policy, summaries: Mapping[str, UpdateSummary]) -> RoundPlan:
    """Weight every update. None is rejected: a box that has a receipt must be counted."""
    box_ids = sorted(summaries)
    records = [summaries[box_id].record for box_id in box_ids]
    task_weights = _average_task_weights(model, records)
    if not records:
        return RoundPlan({}, {}, tuple(task_weights.tolist()))

    counts = np.array([record.example_counts for record in records], float)
    scores = _clip_scores(np.array([compute_scores(policy, record) for record in records]))
    if policy.aggregation.weighting == "errors":
        head_weights = _normalize_sum(scores)
        # With the task weights alone, their floor would hold surging boxes below their demand.
        task_shares = task_weights * _clip_scores(counts).sum(axis=0)
        backbone_weights = _normalize_sum(head_weights @ task_shares)
    else:
        backbone_weights = _normalize_sum(scores.sum(axis=1))
        head_weights = backbone_weights[:, None] * scores.any(axis=0)

    norms = np.array([summaries[box_id].norm for box_id in box_ids])
    coefficients = np.column_stack([backbone_weights, head_weights])
    coefficients *= _compute_clip_factors(norms, backbone_weights)[:, None]
    contributions = _normalize_sum(coefficients[:, 0] * norms)
    wrong_counts = np.minimum([record.wrong_counts for record in records], counts)
    error_rates = wrong_counts.sum(axis=1) / np.maximum(counts.sum(axis=1), 1)
    return RoundPlan(
        dict(zip(box_ids, map(tuple, coefficients.tolist()), strict=True)),
        dict(zip(box_ids, backbone_weights.tolist(), strict=True)),
        tuple(task_weights.tolist()),
        float(backbone_weights @ error_rates),
        1 / float(contributions @ contributions) if contributions.any() else 1.0,
    )


def compute_scores(policy: Policy, record: TrainingRecord) -> Array:
    """Return a box's score for each task. Until clipping, its coefficients are linear in them."""
    counts = np.array(record.example_counts, float)
    if policy.aggregation.weighting == "examples":
        return counts
    error_rates = np.minimum(record.wrong_counts / np.maximum(counts, 1), 1)
    # A saturated box may have a thousand labels and compute for a dozen, so its update is short.
    coverage = min(record.step_count * policy.training.batch_size / max(counts.sum(), 1), 1)
    # The square favours boxes that see a drift over those that have only the irreducible error.
    scores: Array = counts * (error_rates**2 + _LABEL_CREDIT)
    scores *= coverage**policy.aggregation.coverage_exponent
    return scores


def _average_task_weights(model: Model, records: Sequence[TrainingRecord]) -> Array:
    sums = np.sum([record.task_weights for record in records], axis=0)
    return _normalize_sum(sums if sums.any() else np.ones(model.task_count))


def _normalize_sum(values: Array) -> Array:
    """Scale each column to sum to 1. A column of zeros stays zero."""
    sums = values.sum(axis=0)
    normalized: Array = values / np.where(sums > 0, sums, 1)
    return normalized


def _clip_scores(scores: Array) -> Array:
    typical = [
        np.quantile(column[column > 0], 0.9, method="lower") if column.any() else 0.0
        for column in scores.T
    ]
    clipped: Array = np.minimum(scores, SCORE_RATIO_MAX * np.array(typical))
    return clipped


def _compute_clip_factors(norms: Array, weights: Array) -> Array:
    weights = weights * (norms > 0)
    if not weights.any():
        return np.ones_like(norms)
    norm_max = min(
        WEIGHTED_NORM_RATIO_MAX * np.quantile(norms, 0.5, weights=weights, method="inverted_cdf"),
        UNWEIGHTED_NORM_RATIO_MAX * np.quantile(norms[weights > 0], 0.5, method="lower"),
    )
    factors: Array = np.divide(norm_max, norms, out=np.ones_like(norms), where=norms > norm_max)
    return factors
