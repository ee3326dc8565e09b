"""The sum of a variant's updates, and the steps along it. closing.py has the whole close."""

from collections.abc import Iterable, Iterator

import numpy as np

from mirabel.common.files import Bytes
from mirabel.learning.exchange.deltas import add_delta, encode_delta
from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.model.scales import STATISTIC_LIMITS
from mirabel.learning.policy.policies import Policy
from mirabel.learning.policy.settings import FLOAT_BITS

# After the full step, the gate is offered these fractions of it. Each costs a pass over its data.
STEP_FRACTIONS = (0.4, 0.1)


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
    if model.anchoring is not None:
        step = step.copy()
        for name, limit in STATISTIC_LIMITS.items():
            change = step[model.parameter_slices[name]]
            change.clip(-limit - base_weights[name], limit - base_weights[name], out=change)
    bits = policy.codec.get_delta_bits(model.trains_scales)
    if bits >= FLOAT_BITS:
        vector = model.flatten_parameters(base_weights) + step
        return model.replace_parameters(base_weights, vector), None
    delta_bytes = encode_delta(model, step, bits)
    return add_delta(model, base_weights, delta_bytes), delta_bytes


def propose_steps(
    model: Model, policy: Policy, total: FloatArray, count: float
) -> Iterator[FloatArray]:
    """Yield ever shorter steps along `total`, which has the noise of `count` equal updates."""
    settings = policy.aggregation
    rate = settings.server_learning_rate * count / (count + settings.half_rate_update_count)
    # Scales are averaged as they are: their noise is small, and they must match the statistics.
    step = total * np.float32(1 if model.trains_scales else rate)
    if model.anchoring is not None:
        for name in STATISTIC_LIMITS:
            step[model.parameter_slices[name]] = total[model.parameter_slices[name]]
    yield step
    for fraction in STEP_FRACTIONS:
        yield step * np.float32(fraction)
