"""Weighted federated averaging in three pure steps, so that the sum can run where the bytes are.

`plan_round` needs only summaries. `compute_partial_sum` is additive over disjoint sets of updates.
`finish_round` turns the total into a model that passed the gate.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from mirabel.common.files import Bytes
from mirabel.learning.backbone import FloatArray, Weights
from mirabel.learning.deltas import add_delta, encode_delta
from mirabel.learning.gate import ValidationGate
from mirabel.learning.model import HEAD_BIAS, HEAD_WEIGHT, Model
from mirabel.learning.policies import Policy
from mirabel.learning.settings import FLOAT_BITS
from mirabel.learning.spectrum import SIDE_MAX, flatten_spectrum
from mirabel.learning.updates import decode_update
from mirabel.learning.weighting import RoundPlan as RoundPlan
from mirabel.learning.weighting import plan_round as plan_round

# The gate is offered these fractions of the step, in order.
STEP_FRACTIONS = (1.0, 0.5, 0.25, 0.06)


class Candidate(NamedTuple):
    model_bytes: bytes
    delta_bytes: bytes | None


class Skip(NamedTuple):
    reason: str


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
    for step in propose_steps(model, policy, total, plan.effective_count, plan.error_rate):
        weights, delta_bytes = apply_step(model, policy, base_weights, step)
        if (defect := gate.find_defect(weights)) is None:
            return Candidate(model.serialize(weights), delta_bytes)
    return Skip(f"validation_failed: {defect}")


def sum_updates(model: Model, items: Iterable[tuple[Bytes, float]]) -> FloatArray:
    """Sum the payloads, each scaled by its coefficient. One is read at a time."""
    total = np.zeros(model.parameter_count, np.float32)
    term = np.empty_like(total)
    for payload, coefficient in items:
        total += np.multiply(decode_update(model, payload)[1], np.float32(coefficient), out=term)
    return total


def apply_step(
    model: Model, policy: Policy, base_weights: Weights, step: FloatArray
) -> tuple[Weights, bytes | None]:
    """Return the weights after `step`, and the delta from which a box rebuilds them exactly."""
    if policy.codec.delta_bits >= FLOAT_BITS:
        vector = model.flatten_parameters(base_weights) + step
        return model.replace_parameters(base_weights, vector), None
    delta_bytes = encode_delta(model, step, policy.codec.delta_bits)
    return add_delta(model, base_weights, delta_bytes), delta_bytes


def propose_steps(
    model: Model, policy: Policy, total: FloatArray, count: float, error_rate: float
) -> Iterator[FloatArray]:
    """Yield ever shorter steps along `total`, which has the noise of `count` equal updates."""
    settings = policy.aggregation
    rate = settings.server_learning_rate * count / (count + settings.half_rate_update_count)
    step = total * np.float32(rate)
    if settings.spectral_gain_max > 1:
        # A model that is mostly wrong is far from the optimum, where extrapolation is unreliable.
        exponent = settings.spectral_exponent * (1 - error_rate)
        exponent *= count / (count + settings.half_gain_update_count)
        flattened = step.copy()
        for name, tensor in model.view_parameters(flattened).items():
            if tensor.ndim == 2 and name != HEAD_WEIGHT and min(tensor.shape) <= SIDE_MAX:
                tensor[:] = flatten_spectrum(tensor, settings.spectral_gain_max, exponent)
        yield flattened
    for fraction in STEP_FRACTIONS:
        yield step * np.float32(fraction)
