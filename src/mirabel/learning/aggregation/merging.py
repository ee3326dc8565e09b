"""What private variants add to the public one that they join. See journal/variant-grouping.md.

The result is the mean of the boxes' trained models, so no box loses what it has learned. A box that
subtracts what it knows is left with the fresh updates of two others, as in any step of three.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from mirabel.learning.aggregation.weighting import ENERGY_RATIO_MAX
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.model.scales import STATISTIC_LIMITS


def sum_offsets(
    model: Model,
    parent: Weights,
    sources: Iterable[tuple[Weights, float]],
    sums: Sequence[FloatArray],
) -> FloatArray:
    """Return the weighted sum of each source model's difference from `parent`.

    It omits the statistics, or the other parameters, if no update in `sums` hides their difference.
    """
    offset = np.zeros(model.parameter_count, np.float32)
    for weights, weight in sources:
        offset += weight * (model.flatten_parameters(weights) - model.flatten_parameters(parent))
    for part in _list_parts(model) if model.anchoring else ():
        offset[part] *= any(total[part].any() for total in sums)
    return offset


def compute_length_factors(
    model: Model, steps: Sequence[FloatArray], is_one_part: bool = False
) -> Array:
    """Return a factor for each of `steps`, so that none makes up most of a part of their sum.

    The weighting compares only updates of one kind, and sees no private variant's offset.
    """
    factors = np.ones(len(steps))
    for part in [np.ones(model.parameter_count, np.bool_)] if is_one_part else _list_parts(model):
        lengths = np.array([np.linalg.norm(step[part].astype(np.float64)) for step in steps])
        if np.count_nonzero(lengths) >= PUBLIC_CONTRIBUTOR_COUNT_MIN:
            index, length_max = lengths.argmax(), np.linalg.norm(np.sort(lengths)[:-1])
            factor = math.sqrt(ENERGY_RATIO_MAX) * length_max / lengths[index]
            factors[index] = min(factors[index], factor)
    return factors


def _list_parts(model: Model) -> tuple[Array, Array]:
    """Return the masks of the running statistics and of the other parameters."""
    is_statistic = np.zeros(model.parameter_count, np.bool_)
    for name in STATISTIC_LIMITS if model.anchoring else ():
        is_statistic[model.parameter_slices[name]] = True
    return is_statistic, ~is_statistic
