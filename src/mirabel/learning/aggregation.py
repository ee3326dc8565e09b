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
STEP_FRACTIONS = (1.0, 0.5, 0.25)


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
        exponent = settings.spectral_exponent * (1 - plan.error_rate)
        exponent *= count / (count + settings.half_gain_update_count)
        flattened = step.copy()
        for name, tensor in model.view_parameters(flattened).items():
            if tensor.ndim == 2 and name != HEAD_WEIGHT and min(tensor.shape) <= SIDE_MAX:
                tensor[:] = flatten_spectrum(tensor, settings.spectral_gain_max, exponent)
        yield flattened
    for fraction in STEP_FRACTIONS:
        yield step * np.float32(fraction)
