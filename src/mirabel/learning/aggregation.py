"""Weighted federated averaging in three pure steps, so that the sum can run where the bytes are.

`plan_round` needs only summaries. `compute_partial_sum` is additive over disjoint sets of updates.
`finish_round` turns the total into a model that passed the gate.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from mirabel.common.files import Bytes
from mirabel.common.structs import Message
from mirabel.learning.backbone import Array, FloatArray, Weights
from mirabel.learning.deltas import add_delta, encode_delta
from mirabel.learning.gate import ValidationGate
from mirabel.learning.model import HEAD_BIAS, HEAD_WEIGHT, Model
from mirabel.learning.policies import Policy
from mirabel.learning.settings import FLOAT_BITS
from mirabel.learning.spectrum import SIDE_MAX, flatten_spectrum
from mirabel.learning.updates import UpdateSummary, decode_update

# A box's claimed count is clipped to this multiple of the 90th percentile of its task's counts.
COUNT_RATIO_MAX = 50.0
# An update's norm is clipped to this multiple of the weighted median.
NORM_RATIO_MAX = 3.0
# The gate is offered these fractions of the step, in order.
STEP_FRACTIONS = (1.0, 0.5, 0.25)
# Gives some weight to the labels of a box with no wrong answers.
_LABEL_CREDIT = 0.02


class RoundPlan(Message, frozen=True):
    # By box: the coefficient of its backbone, then of each head. They include norm clipping.
    coefficients: dict[str, tuple[float, ...]]
    backbone_weights: dict[str, float]  # before norm clipping; sums to 1 unless all are 0
    task_weights: tuple[float, ...]
    error_rate: float = 0.0  # of the base model, averaged over the boxes by `backbone_weights`
    effective_count: float = 1.0  # this many equal updates would leave the same noise


class Candidate(NamedTuple):
    model_bytes: bytes
    delta_bytes: bytes | None


class Skip(NamedTuple):
    reason: str


def plan_round(model: Model, policy: Policy, summaries: Mapping[str, UpdateSummary]) -> RoundPlan:
    """Weight every update. None is rejected: a box that has a receipt must be counted."""
    uniform_weights = np.full(model.task_count, 1 / model.task_count)
    if not summaries:
        return RoundPlan({}, {}, tuple(uniform_weights.tolist()))
    box_ids = sorted(summaries)
    records = [summaries[box_id].record for box_id in box_ids]
    task_weights = _normalize(np.sum([record.task_weights for record in records], axis=0))
    if not task_weights.any():
        task_weights = uniform_weights

    claims = np.array([(record.wrong_counts, record.example_counts) for record in records], float)
    examples = _clip_counts(claims[:, 1])
    error_rates = np.minimum(claims[:, 0] / np.maximum(claims[:, 1], 1), 1)
    if policy.aggregation.weighting == "errors":
        # Squaring favours boxes that see a drift over those with only the irreducible error.
        head_weights = _normalize(examples * (error_rates**2 + _LABEL_CREDIT))
        backbone_weights = _normalize(head_weights @ task_weights)
    else:
        backbone_weights = _normalize(examples.sum(axis=1))
        head_weights = backbone_weights[:, None] * examples.any(axis=0)

    box_error_rates = (error_rates * _normalize(examples.T).T).sum(axis=1)
    norms = np.array([summaries[box_id].norm for box_id in box_ids])
    coefficients = np.column_stack([backbone_weights, head_weights])
    coefficients *= _compute_clip_factors(norms, backbone_weights)[:, None]
    contributions = _normalize(coefficients[:, 0] * norms)
    return RoundPlan(
        dict(zip(box_ids, map(tuple, coefficients.tolist()), strict=True)),
        dict(zip(box_ids, backbone_weights.tolist(), strict=True)),
        tuple(task_weights.tolist()),
        float(backbone_weights @ box_error_rates),
        1 / float(contributions @ contributions) if contributions.any() else 1.0,
    )


def compute_partial_sum(model: Model, items: Iterable[tuple[Bytes, Sequence[float]]]) -> FloatArray:
    """Sum the payloads, each scaled by its `RoundPlan.coefficients`. One is read at a time."""
    total = np.zeros(model.parameter_count, np.float32)
    term = np.empty_like(total)
    for payload, coefficients in items:
        _, delta = decode_update(model, payload)
        np.multiply(delta, np.float32(coefficients[0]), out=term)
        column_coefficients = np.repeat(np.array(coefficients[1:], np.float32), model.class_counts)
        for name in (HEAD_WEIGHT, HEAD_BIAS):
            part = model.parameter_slices[name]
            head = delta[part].reshape(model.parameter_shapes[name])
            term[part] = (head * column_coefficients).ravel()
        total += term
    return total


def finish_round(
    model: Model,
    policy: Policy,
    base_weights: Weights,
    plan: RoundPlan,
    total: FloatArray,
    gate: ValidationGate,
) -> Candidate | Skip:
    """Return the longest step along `total` that the gate accepts."""
    if not plan.coefficients:
        return Skip("no_updates")
    if not any(plan.backbone_weights.values()):
        return Skip("no_examples")
    for step in _propose_steps(model, policy, plan, total):
        if policy.codec.delta_bits < FLOAT_BITS:
            delta_bytes = encode_delta(model, step, policy.codec.delta_bits)
            weights = add_delta(model, base_weights, delta_bytes)
        else:
            delta_bytes = None
            vector = model.flatten_parameters(base_weights) + step
            weights = model.replace_parameters(base_weights, vector)
        if (defect := gate.find_defect(weights)) is None:
            return Candidate(model.serialize(weights), delta_bytes)
    return Skip(f"validation_failed: {defect}")


def _propose_steps(
    model: Model, policy: Policy, plan: RoundPlan, total: FloatArray
) -> Iterator[FloatArray]:
    """Yield ever shorter steps."""
    settings = policy.aggregation
    count = plan.effective_count
    rate = settings.server_learning_rate * count / (count + settings.half_rate_update_count)
    step = total * np.float32(rate)
    if settings.spectral_gain_max > 1:
        # A model that is mostly wrong is far from the optimum, where extrapolation is unreliable.
        exponent = (1 - plan.error_rate) * count / (count + settings.half_gain_update_count)
        flattened = step.copy()
        for name, tensor in model.view_parameters(flattened).items():
            if tensor.ndim == 2 and name != HEAD_WEIGHT and min(tensor.shape) <= SIDE_MAX:
                tensor[:] = flatten_spectrum(tensor, settings.spectral_gain_max, exponent)
        yield flattened
    for fraction in STEP_FRACTIONS:
        yield step * np.float32(fraction)


def _normalize(values: Array) -> Array:
    """Scale each column to sum to 1. A column of zeros stays zero."""
    sums = values.sum(axis=0)
    normalized: Array = values / np.where(sums > 0, sums, 1)
    return normalized


def _clip_counts(counts: Array) -> Array:
    typical = np.maximum(np.quantile(counts, 0.9, axis=0, method="lower"), 1)
    clipped: Array = np.minimum(counts, COUNT_RATIO_MAX * typical)
    return clipped


def _compute_clip_factors(norms: Array, weights: Array) -> Array:
    weights = weights * (norms > 0)
    if not weights.any():
        return np.ones_like(norms)
    norm_max = NORM_RATIO_MAX * np.quantile(norms, 0.5, weights=weights, method="inverted_cdf")
    factors: Array = np.divide(norm_max, norms, out=np.ones_like(norms), where=norms > norm_max)
    return factors
