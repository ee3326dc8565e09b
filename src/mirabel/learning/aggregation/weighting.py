"""How much each update counts in its variant's average. See journal/aggregation-weights.md."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, STABLE
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.training.pooled_steps import compute_rate, compute_squared_norm_max

# Boxes claim their own counts, so a score is clipped to these multiples of the 90th percentile and
# of the second largest. The second holds against one box, however few the others are.
SCORE_RATIO_MAX = 50.0
RUNNER_UP_SCORE_RATIO_MAX = 2.0
# An update's norm is clipped to these multiples of the median with and without the boxes' weights.
# The second holds when faulty boxes have most of the weight.
WEIGHTED_NORM_RATIO_MAX = 3.0
UNWEIGHTED_NORM_RATIO_MAX = 10.0
# With no other update to compare it with, one is clipped to this share of the model's norm.
SOLE_NORM_RATIO_MAX = 0.25
# In a shared step, one update's squared length is at most this multiple of the others' total.
ENERGY_RATIO_MAX = 2.0
# A pooled update's norm for each label is clipped to this multiple of the 90th percentile. The
# median would not do: most single labels were answered correctly, and have a short step.
_POOLED_NORM_RATIO_MAX = 1.5
# Added to the squared error rate, so that labels with no wrong answer have some weight.
_LABEL_SCORE_MIN = 0.02
_LABEL_FRACTION_MIN = 1e-3
# Honest boxes are clipped a little now and then. Below this factor, the manifest says so.
NOTED_FACTOR_MAX = 0.5


class Weighting(NamedTuple):
    """The arrays and `notes` have one element per update."""

    weights: Array  # before norm clipping; they sum to 1 unless all are 0
    coefficients: Array
    notes: list[str | None]
    effective_count: float  # this many equal updates would leave the same noise
    squared_norm_max: float | None = None  # of the sum; see `limit_step`


def compute_score(policy: Policy, record: TrainingRecord) -> float:
    """Return a box's claim to weight. Until clipping, its coefficient is proportional to it."""
    return _compute_own_score(policy, record) / record.invitation_probability


def _compute_own_score(policy: Policy, record: TrainingRecord) -> float:
    counts = np.array(record.weight_counts, float)
    if policy.aggregation.weighting == "examples":
        return float(counts.sum())
    has_drift = record.variant != STABLE or record.is_novel
    # Task weights follow demand, so among boxes with no drift they would count a surge twice.
    is_weighted = has_drift or not policy.variants.enabled
    scores = counts * record.task_weights if is_weighted else counts / len(counts)
    # Labels over their fraction are the requests that the box answered.
    if len(record.label_fractions) == len(counts):
        scores /= np.maximum(record.label_fractions, _LABEL_FRACTION_MIN)
    if not policy.variants.enabled:
        # One model for all: favour the boxes that see a drift over those that cannot improve.
        error_rates = np.minimum(record.wrong_counts / np.maximum(record.example_counts, 1), 1)
        scores *= error_rates**2 + _LABEL_SCORE_MIN
    elif has_drift:
        # A box with few steps has a short update, which would dilute those of the faster boxes
        # that share its drift. In the stable model, this would favour quiet boxes over busy ones.
        scores *= min(record.step_count * policy.training.batch_size / max(counts.sum(), 1), 1)
    return float(scores.sum()) + record.unlabelled_count


def count_drawn_labels(policy: Policy, record: TrainingRecord) -> int:
    """Estimate the labels that the steps drew. `example_counts` omits those that stay unused."""
    row_count = record.step_count * policy.training.batch_size
    return max(sum(record.example_counts), min(sum(record.weight_counts), row_count))


def compute_model_norm(model: Model, weights: Weights) -> float:
    """Scales start at zero, so their norm is no measure of an update."""
    if model.trains_scales:
        return math.inf
    tensors = [weights[name].ravel() for name in model.parameter_shapes]
    return math.sqrt(sum(float(tensor @ tensor) for tensor in tensors))


def weight_updates(
    policy: Policy, summaries: Sequence[UpdateSummary], model_norm: float
) -> Weighting:
    """`model_norm` is `compute_model_norm` of the weights that the updates were trained from.

    The sum of the pooled updates is added to the average of the others.
    """
    pooled = [index for index, item in enumerate(summaries) if item.record.is_pooled]
    if not pooled:
        return _average_updates(policy, summaries, model_norm)
    # A variant's next alignment would undo the labels' step, so only its founders' counts.
    is_overruling = any(summaries[index].norm for index in pooled)
    averaged = [
        index
        for index, record in enumerate(item.record for item in summaries)
        if not record.is_pooled
        if record.is_novel or not (is_overruling and record.unlabelled_count)
    ]
    others = [summaries[index] for index in averaged]
    parts = [(pooled, _pool_updates([summaries[index] for index in pooled], others))]
    parts += [(averaged, _average_updates(policy, others, model_norm))] if others else []
    weights, coefficients = np.zeros((2, len(summaries)))
    notes: list[str | None] = ["overruled_by_labels"] * len(summaries)
    for indices, part in parts:
        weights[indices], coefficients[indices] = part.weights, part.coefficients
        for index, note in zip(indices, part.notes, strict=True):
            notes[index] = note
    has_average = any(item.norm or item.statistics_norm for item in others)
    limit = None if has_average else parts[0][1].squared_norm_max
    return Weighting(_normalize_sum(weights), coefficients, notes, 1.0, limit)


def _pool_updates(summaries: Sequence[UpdateSummary], others: Sequence[UpdateSummary]) -> Weighting:
    """Each box has applied the rate for its own labels. Replace that by the rate for all."""
    counts = np.array([max(sum(item.record.example_counts), 1) for item in summaries], float)
    own_rates = np.array([compute_rate(count) for count in counts])
    norms = np.array([item.norm for item in summaries]) / own_rates
    typical_norms, norm_max = norms / np.sqrt(counts), np.inf
    if norms.any():
        typical_norm = np.quantile(typical_norms[norms > 0], 0.9, method="lower")
        norm_max = _POOLED_NORM_RATIO_MAX * typical_norm
    norm_factors = _compute_clip_factors(typical_norms, norm_max)
    factors = _compute_clip_factors(counts, _get_score_max(counts))
    lengths = norms * norm_factors * factors
    factors *= _compute_clip_factors(lengths, _get_length_max(lengths))
    other_counts = np.array([sum(item.record.example_counts) for item in others], float)
    label_count = float(counts @ factors + other_counts.sum())
    rates = compute_rate(label_count) * factors * norm_factors
    notes = _list_notes([item.record for item in summaries], factors, norm_factors)
    limit = compute_squared_norm_max(label_count, float(np.square(rates * norms).sum()))
    return Weighting(_normalize_sum(counts * factors), rates / own_rates, notes, 1.0, limit)


def _average_updates(
    policy: Policy, summaries: Sequence[UpdateSummary], model_norm: float
) -> Weighting:
    records = _fill_label_fractions([summary.record for summary in summaries])
    scores = np.array([compute_score(policy, record) for record in records])
    is_overruled = _find_overruled_updates(summaries, scores)
    scores[is_overruled] = 0
    score_factors = _compute_clip_factors(scores, _get_score_max(scores))
    weights = _normalize_sum(scores * score_factors)
    norms = np.array([summary.norm for summary in summaries])
    norm_factors = _compute_clip_factors(norms, _get_norm_max(norms, weights, model_norm))
    # The statistics' norm can be far larger than the parameters', and would hide an outlier there.
    others = np.array([summary.statistics_norm for summary in summaries])
    others_max = _get_norm_max(others, weights, math.inf)
    norm_factors = np.minimum(norm_factors, _compute_clip_factors(others, others_max))
    # An update that learned from no label changes only the statistics.
    lengths = weights * norm_factors * (norms if np.any(norms * weights) else others)
    score_factors *= _compute_clip_factors(lengths, _get_length_max(lengths))
    weights = _normalize_sum(scores * score_factors)
    coefficients = weights * norm_factors
    notes = _list_notes(records, score_factors, norm_factors)
    for index in np.flatnonzero(is_overruled):
        notes[index] = "overruled_by_labels"
    shares = _normalize_sum(coefficients * norms)
    effective_count = 1 / float(shares @ shares) if shares.any() else 1.0
    return Weighting(weights, coefficients, notes, effective_count)


def average_task_weights(
    task_count: int, task_weights: Iterable[Sequence[float]]
) -> tuple[float, ...]:
    """Each update's weights count equally, whatever their sum."""
    sums = np.sum([_normalize_sum(np.array(item)) for item in task_weights], axis=0)
    return tuple(_normalize_sum(sums if sums.any() else np.ones(task_count)).tolist())


def _list_notes(
    records: Sequence[TrainingRecord], score_factors: Array, norm_factors: Array
) -> list[str | None]:
    notes = [None if record.step_count else "no_compute" for record in records]
    for note, factors in (("weight_capped", score_factors), ("norm_clipped", norm_factors)):
        for index in np.flatnonzero(factors < NOTED_FACTOR_MAX).tolist():
            if records[index].step_count:
                notes[index] = note
    return notes


def _fill_label_fractions(records: list[TrainingRecord]) -> list[TrainingRecord]:
    """A restarted controller has none at first, and scores without them are in another unit."""
    known = [item for item in records if len(item.label_fractions) == len(item.example_counts)]
    if len(known) in (0, len(records)):
        return records
    median = tuple(np.median([item.label_fractions for item in known], axis=0).tolist())
    return [
        item if len(item.label_fractions) == len(median) else replace(item, label_fractions=median)
        for item in records
    ]


def _find_overruled_updates(summaries: Sequence[UpdateSummary], scores: Array) -> Array:
    """Mark the aligned updates, if enough others have trained their statistics on labels.

    The scales of those others suit only their own statistics, and not an average with aligned ones.
    """
    is_aligned = np.array([item.record.unlabelled_count > 0 for item in summaries], bool)
    is_labelled = np.array([item.norm > 0 and item.statistics_norm > 0 for item in summaries], bool)
    labelled_count = np.count_nonzero(is_labelled & ~is_aligned & (scores > 0))
    is_overruled: Array = is_aligned & (labelled_count >= PUBLIC_CONTRIBUTOR_COUNT_MIN)
    return is_overruled


def _normalize_sum(values: Array) -> Array:
    normalized: Array = values / (values.sum() or 1)
    return normalized


def _get_score_max(scores: Array) -> float:
    positive = np.sort(scores[scores > 0])
    if len(positive) < 2:
        return np.inf
    typical = np.quantile(positive, 0.9, method="lower")
    return float(min(SCORE_RATIO_MAX * typical, RUNNER_UP_SCORE_RATIO_MAX * positive[-2]))


def _get_norm_max(norms: Array, weights: Array, model_norm: float) -> float:
    weights = weights * (norms > 0)
    counted = np.sort(norms[weights > 0])
    if len(counted) < 2:
        return SOLE_NORM_RATIO_MAX * model_norm
    # A box with most of the weight is the weighted median, so it is compared with the next.
    median = min(np.quantile(norms, 0.5, weights=weights, method="inverted_cdf"), counted[-2])
    plain_median = np.quantile(counted, 0.5, method="lower")
    return float(min(WEIGHTED_NORM_RATIO_MAX * median, UNWEIGHTED_NORM_RATIO_MAX * plain_median))


def _get_length_max(lengths: Array) -> float:
    """A step of fewer contributors goes only to them, so it has no limit."""
    if np.count_nonzero(lengths) < PUBLIC_CONTRIBUTOR_COUNT_MIN:
        return np.inf
    return math.sqrt(ENERGY_RATIO_MAX) * float(np.linalg.norm(np.sort(lengths)[:-1]))


def _compute_clip_factors(values: Array, limit: float) -> Array:
    factors: Array = np.divide(limit, values, out=np.ones_like(values), where=values > limit)
    return factors
