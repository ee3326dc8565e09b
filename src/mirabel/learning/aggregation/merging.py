"""What private variants add to the public one that they join. See journal/variant-grouping.md.

The result is the mean of the boxes' trained models, so no box loses what it has learned. A box that
subtracts what it knows is left with the fresh updates of two others, as in any step of three.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from mirabel.learning.model.backbone import FloatArray, Weights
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
    if model.anchoring is not None:
        is_statistic = np.zeros(len(offset), np.bool_)
        for name in STATISTIC_LIMITS:
            is_statistic[model.parameter_slices[name]] = True
        for part in (is_statistic, ~is_statistic):
            offset[part] *= any(total[part].any() for total in sums)
    return offset
